# F83: a lead from before a slip set the client's clock back again

**Found by** the independent test of the fix for [F43](F43-tick-given-twice.md), whose fault it was. After a standstill, a player with few
inputs so far was given ticks 90 ahead of the match, and then none for 1.6 s.

**Cause.** The first frame reset the clock by its head, and then reported the lead of an input from before the slip. A client discards
such leads only once it has learned, over 64 inputs, how long a hearing usually takes.

**Fix.** Leads of inputs that were sent before that reset are ignored.

**Test.** `Slips.APlayerWhoHasJustJoinedIsGivenNoTickFarAheadOfTheMatch`, which fails without the fix. Its first version paused for only 2 s, and passed either way.
