# F237: a successor jumped the match ahead after a slewed clock

**How it showed.** After the authority's clock had run 2% slow, its successor moved the match 550 ms ahead and refused timely inputs.

**Cause.** A standby takes the match's clock from the earliest arrival of any record. That estimate could fall back by 20 us a record, which is 0.12% at 60 Hz. The promises allow 3%.

**Fix.** `FollowedClock` is a bound that is never ahead: it falls back by a 32nd of the time since the last record, and each record pulls it forward again.
A larger step for each record would depend on the tick rate, and would allow nothing for a silence.

**Cost.** After a silence of 100 ms a successor's clock is up to 3 ms later than it need be, and on a trunk with jitter it forgets a quick record sooner.

**Tests.** `FollowedClock.*` and `ClockRates.*`. The simulator now slews clocks by up to 3%, and fails a successor whose clock is over 17 ms ahead. No seed of 5,000 does that.

## F353: a slip that only a change of seats followed

In seed 158 with `--joined`, a thinned match slipped between two of its rare ticks' records, changed its seats, and was handed off. Only ticks' records told of slips, so the heir's clock was 25 ms ahead, and its first windows that much short.
Now the next record of any kind tells.
