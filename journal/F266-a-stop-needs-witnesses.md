# F266: a stop of the mesh needs witnesses

**Problem.** A drain left its last copies on its disk, and exited with 0, if every other relay had been *last heard* draining. One of those may have started again beyond a
partition, and serve without the results. Recordings had the same hole. [F265](F265-a-silent-site-is-no-stop.md) left it open, on the guess that the only other answer fails every stop. That guess was wrong.

| Option | Verdict |
|---|---|
| Every other relay has said that it drains since our drain began | Our drain can last 45 minutes, in which another leaves and comes back. |
| There was one instant at which all drained | The same after `systemctl restart` everywhere: a relay with no seat is back long before those with matches have saved their results. |
| Nobody leaves a stop until all can | Matches may be waiting for the restart of the relay that has left. |
| Only an explicit order stops a mesh, and nothing is inferred | Sound and the least code, but SIGTERM to all, which the manual gave, would fail on every relay. |
| **Every other relay answers, as draining, a probe sent once our drain has nothing else left** | Built (`MeshStop`). |

Each relay is then another's witness, so it stays until all have said that their drains have ended, or for 1 s. That word is a new bit in the beacon. Losing it costs only that second.

A relay that lacks a witness, though all were last heard draining, exits with 1 at once. The minute's wait is for a line that may come back, and here it would only slow every stop in turn.

| Stop | Before | After |
|---|---|---|
| All at once, also 36 relays over 360 ms with 5% loss | All 0 | All 0 |
| In turn | All 0 | The last, which has every result, exits with 1 |
| All at once with matches in play | All 0 | Those that matches held up for over 1 s exit with 1 |
| The rest drained, and came back unseen | 0, which is wrong | 1 |

**What no design removes.** The verdict is about an instant, at most 1 s before the exit. A relay that starts after that instant has started in a stopped mesh, and says `unavailable` until the others are back.

**Tests.** `Drains.NorAreThey...`, `Drains.OfTheWholeMesh...`, `HandOver.LeavesLastCopies...` and `HandOver.IsUnsureOfAStop...`.
