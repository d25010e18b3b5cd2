# F178: a newcomer to a busy game got a second gap

**Found by** the independent test of the clients.

**How it showed.** A player who joined a match with over 1,024 events got its `GAP`, a first batch, and 0.1 to 0.3 s later another `GAP`.

**Cause.** The ledger keeps events back to where the log says that everybody has heard. That was logged before the join, so the oldest went on being dropped while they were being sent.

**Fix.** A join moves that mark back to the oldest of the 1,024. It rises again as the newcomer acknowledges them.

**Test.** `ManyEvents.AllComeToANewcomerAfterItsFirstGap`, which had three gaps before.
