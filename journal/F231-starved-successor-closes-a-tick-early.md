# F231: the auditor misread a clock that slipped

**How it showed.** In seed 70079389 of the sweep for 0.5.0, an input seemed to reach a starved successor 135 ms late, and lost its tick.

**Wrong guess.** That the successor's first record had closed the tick while the datagram was unread.

**Cause.** The input came 167 ms late. The auditor inferred the match's clock from records and leads, and the clock slipped just after the input came.

**Fix.** The auditor reads each authority's clock after every turn of its shard (`TrueClocks`), and judges an arrival by the clock of that moment. Its slack of 0.5 ms is gone.
With that change alone, 0.5.0 passes the seed with the same 972 frames and 1,117 inputs, and 818 times of arrival are checked where 761 were.

The first version began reading when the backend had the match. In one seed of 1,000 an authority had slipped before then, and its successor seemed 464 ms ahead. It now begins at the first record.
