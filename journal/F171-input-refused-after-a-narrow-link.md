# F171: two inputs were refused inside their window, after a narrowed link

**Found by** the simulator's check of the window: seed 23008995 at 9f28892, once in 32,400 runs.

**How it shows.** The authority of five seats had its line cut to 982 kbit/s for 481 ms. Its heads stayed near 170 for half a second more, and then went to 212. Two inputs, for ticks 198 and 199, were refused, though by the checker's clock they came 117 and 100 ms after those were due.

**Not traced.** The checker learns a match's clock from its frames, and there were few, so it may be the checker that is wrong. The match may also have stood still, as in [F127](F127-input-late-as-standstill-ends.md). There is no test, since a seed does not outlast a change of traffic.
