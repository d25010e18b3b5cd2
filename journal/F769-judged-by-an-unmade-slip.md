# F769: inputs were judged by a slip that was never made

**Found by** a tester, with `window/unmade-slip-misjudges-inputs`. Timely inputs were refused, late ones applied, and `late_ticks` was 0 for an input that was 115 ms late.

**Cause.** The referee assumed that the clock stood at its limit. A commit further back in the same queue then moved that limit. The reverse was wrong too: an input that came before a slip, and was read after it, was judged by the slipped clock.

**Fix.** An input that arrived with the clock at its limit is put off until the turn has decided on the slip. The referee remembers how long the clock last stood, and `on_the_clock` gives what it showed at an arrival.

**Not chosen.** Making the slip as soon as an input is judged by it. That is consistent too, but sets back matches that need not be, and refuses players who send far ahead.

**Cost.** While the clock stands, an input is heard up to a tick later.

**Left.** Only the last standstill is remembered. An input that lies unread through two is taken for earlier than it was, which costs it nothing.

**Test.** `TimelyInputs.F769AreJudgedByTheSlipThatIsMade`, which failed without the fix.
