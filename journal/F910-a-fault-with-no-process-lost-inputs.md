# F910: a game's crash lost acknowledged inputs if the next process was slow to start

**Found by** a tester's checker, in four matches, and then shown with `game-fault-drops-acknowledged-inputs`. The spawner was killed, and a late input then crashed a game that loads in 0.2 s.
The result said tick 549, but players' states and the replay ended at 543, without five or six acknowledged inputs.

**Cause.** A match that a late input breaks ends on the history that was shown, which must be stepped again without that input, in a new process. A thread waits 50 ms for one.
`Referee::abort` took "no process yet" for a second fault of the game, and concluded with those ticks unsealed.

**Fix.** Only a fault or a divergence is proof. Otherwise the abort is undone, nothing more is stepped or published, and each turn tries again once the host has restored the sealed state.
If no process can start, those restorations are lost, and the match is handed off like any other whose game cannot run. The heir meets the fault for itself.

**Not chosen:** handing off after a wait. Where every relay is that slow, the match would go round for good.

**Cost.** Such a match's players wait for the module to load before they learn of the end. The story first had a load of 2 s too, which the simulator convicted as a wait of over a second.

**Test.** `BrokenGame.F910...`, which failed without the fix. The script holds, also with a stopped spawner.
