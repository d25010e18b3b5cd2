# F728: jitter on the trunks passed for a full link

**Found by** a tester of 0.6.0 (`jitter-freezes-spectators`).

**How it showed.** Trunks with room to spare took 5 to 60 ms for 4 s. Spectators waited up to 4.7 s for a state. In the simulator, players also lost a third of their frames.

**Cause.** A delay that all trunks share was taken for a queue on the relay's own link. Only a steady one was ever excused, and jitter is not steady. The limit then stood at the players' traffic, which left spectators nothing.

**Fix.** A queue keeps datagrams in order, so the time by which one was overtaken was not spent in a queue. Each end of a trunk measures that, tells the other in its receipts, and takes both figures off its evidence.

A delay that wanders and keeps the order cannot be told from a stranger's queue. So scenes always get 8 kB a second on each thread, as frames and repairs do.

| Eight simulated seeds, 16 s each | Before | After |
|---|---|---|
| A spectator's longest wait | 1.9 to 3.3 s | 84 to 124 ms |
| A player's frames, of 960 | 577 to 686 | 934 to 958 |

**Cost.** A byte in each receipt of a trunk that jitters. A real queue that is shorter than the jitter is not seen until it grows. A full link carries up to 8 kB a second of scenes for each thread, which serves only a few spectators.

**Tests.** `ASpectator.IsNotFrozenByJitter...`, `ASpectator.F728...` and `TrunkFlow.F728...`. Each was seen to fail without the fix.
