# F22: a successor dropped the kept inputs that did not fit in its first record

**Found by** the independent test of failover. With 32 players and inputs of 32 bytes, players 20 and up lost about 42 of the 52
ticks of a takeover's pause, as `TOO_LATE`, while the others lost none.

**Cause.** The referee's constructor admitted kept inputs player by player until its draft held 48 KiB, and skipped the rest. Its first
record then moved the head through the pause, which closed their ticks before the clients could repeat them.

**Fix.** What does not fit stays in a backlog, and the authority writes records until that is empty, before it reads anything else. Only the
last of them moves the head. Holding back the seal alone would not do: `Ledger::closed` follows the head, so a second successor that
inherited only the first record would refuse the rest.

**Cost.** At the limits a takeover sends about 80 KB in two records, where it sent 48 KiB in one.

**Test.** `KeptInputs.AllKeepTheirTicksThoughNoRecordHoldsThem` in `tests/match/stall_test.cpp`, with and without a second takeover
between the records. Both failed before the fix.
