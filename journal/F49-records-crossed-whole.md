# F49: a large record had to cross a trunk in one attempt

**Found by** the independent tests of failover (`large-inputs-miss-the-second`, `large-record-stalls-on-loss`) and of games (`commands-stall-on-lossy-trunks`).

**How it showed.** With 32 players and 32-byte inputs, takeovers took up to 1.9 s on trunks that lost 2%. On worse trunks play stalled for up to 25 s.

**Cause.** A record of 48 KiB was one message of 43 pieces, and each repeat was a new message, so no piece was ever kept. Whatever came behind a missing record was thrown away too.

**Fix.**

- Appends and votes with over 1 KiB of records go in slices that are named by the records' hash (`shard/peers/slices.h`). Repeats add up.
- A standby keeps the runs that come early (`group/early_runs.h`). To the log that is only a delay, which the model allows already.
- A vote carries up to 16 KiB. With the first two alone, one seed in five still missed the second. Its trace showed the heir fetching seven records, three in each round trip of 144 ms, before it could even begin.

**Not taken.** Records of a datagram each would still need about 70 to arrive in order, at a round trip for each loss.

**Cost.** About 3% more bytes on large records. A seat may hold 1 MiB of slices and early runs while its trunk loses datagrams. A repeat still sends every slice.

**Tests.** `LargeRecords.ATakeoverWithManyKeptInputsCrossesLossyTrunks`, and `tests/stories/lossy_trunks_test.cpp`.
