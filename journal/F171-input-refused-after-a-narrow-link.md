# F171: two inputs were refused inside their window, after a narrowed link

**Found by** the simulator's check of the window: seed 23008995 at 9f28892, once in 32,400 runs.

**How it shows.** The authority of five seats had its line cut to 982 kbit/s for 481 ms. Its heads stayed near 170 for half a second more, and then went to 212. Two inputs, for ticks 198 and 199, were refused, though by the checker's clock they came 117 and 100 ms after those were due.

**Cause.** It is [F163](F163-inputs-lost-on-a-new-trunk.md). The player had turned to a relay that had just restarted, which passed its inputs on over a new trunk. The authority drops those until it has greeted the sender,
and its greetings lay for half a second in the queue that the narrowed line had left. Its pulses to that relay said "deaf" until 4 ms after the datagram in question came. The simulator's excuse for a new trunk took the
end of the fault for the end of the queue, and so ran out first.

**Fix and test.** Those of F163: inputs no longer wait for a greeting, however long that takes. `ANewTrunk.CostsNoInputItsTick`.

**Wrong guesses.** That the checker had the match's clock wrong, and that the match had stood still. The clock was right, and its limit was 15 ticks away.
