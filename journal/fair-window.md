# A fair rewind window

**Problem.** A client that stamped its inputs 60 ms in the past could watch itself die and shoot first. In Breach it won 13 duels of 13. Promise 2 forbids refusing those inputs,
so the relay has to take away what they gain. It now wins 0 of 13 at 60 ms and at 130 ms.

## Whom to hold back

| Option | Why not, or why |
|---|---|
| Everybody, always | It needs no state and cannot be cheated. But each lost datagram would stop an honest screen, and a game that sends few inputs would always be a window behind. |
| Those whose inputs come later than a round trip after the frame | The client decides what its round trip seems to be. |
| A count of late inputs | Any allowance that Wi-Fi does not use up lets a silent player win every duel with one late input. |
| **A debt for each head that a tick stayed open** | Built. It charges the choice, and not its use. |

The debt is in the ledger, and follows from entries that the log already has. So it takes no bytes on a trunk, and a successor has it. It is one tick, the time by which it is repaid,
so nothing is written for a punctual input. The row does not grow.

Three ways round the first design were found on paper, and each has a story.

- A client sends punctual inputs behind a missing number. Their verdicts say "on time", yet it can still fill that number with any open tick. So an input is charged by the head at which it is taken, too.
- It sends a punctual input five times a second and nothing between. So ticks that are passed over are charged, but only where most of the others send every tick.
- It rejoins, or waits for a takeover, while ticks are open and uncharged. So those are charged at each join, leave and accession.

The rate is 4 ms, rounded down to 3.3 at 60 Hz. A Wi-Fi stall of 110 ms uses about a quarter of the allowance. Mobile stalls of 220 ms use most of it, which costs little, since a punctual player who is held back sees the head anyway.

## The form

A held-back frame is an ordinary one whose head is the player's last stamp, or the newest closed tick. The protocol always let a head repeat, so no client changes. Its view goes in a ring of the player's own,
and a bit for each frame says which ring holds a baseline. A player whose inputs are punctual again shares bodies at once.

Both builds ran `scenarios/fairness.toml` at once, on two cores each, and then again with the cores exchanged. Each pair of figures is the two runs.

| | Frames a second, 0.7.0 | Now | Verdict p99 in ms, 0.7.0 | Now | Screen's age in ms, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| Wired | 60.0, 60.0 | 60.0, 60.0 | 12, 12 | 18, 12 | 22, 22 | 22, 22 |
| Wi-Fi | 59.6, 59.6 | 59.6, 59.6 | 46, 47 | 47, 46 | 44, 43 | 44, 44 |
| Mobile | 50.9, 50.9 | 50.7, 50.8 | 206, 205 | 207, 211 | 107, 107 | 107, 108 |
| 150 ms of jitter | 26.0, 26.0 | 25.9, 25.9 | 215, 213 | 220, 218 | 133, 132 | 146, 146 |
| 60 ms late | 60.0, 60.0 | 60.0, 60.0 | 48, 48 | 49, 48 | -44, -44 | 23, 23 |

Inputs on their tick differed by at most 0.03 points, and median verdicts in the first run by at most 1%. The p99 of the jittery player is 2.5% worse in both runs, and that of mobile 3% in one.
A moved input's verdict must wait for a head that has it, which is the likely cause. The 18 ms came in a run whose relay also sent some frames late. The report leaves out the second after the kill, in which all wired inputs kept their ticks on both builds.

In the simulator a handmade client was late for half a second at a time. Its mean foresight was 3.2 ms at best (67 ms in every 10 s), 1.6 ms with any lateness every 20 s, and none with bouts every 2 or 5 s.
Five kinds of acknowledgement, true and false, changed nothing, since the rule reads none.

## Cost

By callgrind on `tidewater-logic-cost --matches 24`, against the same build with the charge and the decision taken out:

| | Instructions a tick | Jittery player's bytes down | Late player's |
|---|---|---|---|
| No rule | 98,425; with `--storm` 102,233 | 12.3 kB/s | 7.7 |
| The confirmed view leans on the same frame (built) | With `--storm` 103,338 | 15.3 | 11.0 |
| [It leans on the player's own earlier frame](tried/held-back-frames-lean-on-their-own.patch) | 98,943; with `--storm` 103,136 | 13.1 | 6.8 |

The last takes fewer bytes, and passed 120 seeds and a trial. It seemed only to redraw `FarEntry.ItsDistanceIsNotTakenForAQueue`, since 30 seeds gave 8 against 12. That was a wrong guess.
There a player's round trip grows by 330 ms, and it should keep over 115 inputs of 128 in each second. It did so on 85 and 82 of two sets of 300 seeds without the patch, and on 56 and 52 with it.
The tail is alike: 30 or fewer on 8 and 9 seeds of the first set. The cause was not traced, so the patch stays out.

The rings' memory is booked: 32 views for each player (F1751). That changes how many seats fit in `MemoryLimit.AMeshThatABurst...`, whose mark for F283 now misses on 6 shifts of 24, where it missed on none and 0.7.0's on 2 of 16.
Each miss was one match short of a seat. The far player's 85 of 300 did not change.

## An idle client of 0.7.0

Such a client sets its clock by any 30 heads that come without a lead, as their arrival less its round trip. Where the others send every tick it is held back while idle, so its next inputs are a window late (**F1820**).
With one input in 0.75 s, all 27 were 8 ticks late. No mend in the relay was found that keeps the rule. These were judged by reading its code, and none was built.

| Option | Why not |
|---|---|
| Charge a silence only when a late input ends it | An idle player may still play any open tick. A cheat would watch in silence, and undo one death in every ten seconds. |
| Charge silences only after the first such input | A cheat still undoes one death a match, and an honest player's first stall puts it back where it is now. |
| Give the true time in the frame | It reads only the head and the lead, and takes a lead only once, for an input that it has newly sent. |
| Show one true head in 30 | A head never falls, so the screen would then stand still for a window, and show open ticks meanwhile. |
| Add the window to its round trip, in the answers to probes | It takes the median of five, which may be seconds apart. The false figure would also reach its statistics and its choice of path. |

So the rule stays. Such a game should ship today's library, or submit an input for every tick.

## What went wrong

**Heads were a clock.** A client with no fresh lead sets its clock by heads, and held-back ones put it a window late. The story above showed it: after its round trip grew by 330 ms, the player kept no input in some second on 8 seeds of 40.
Believing stale leads sooner did not mend it. Taking off each frame's own lateness did not either. The culprit was the test for a slipped match clock, which took a late head after a silence for a slip.
The client now reckons a window earlier when its last input was late and the head is near the confirmed tick. Clients of 0.7.0 cannot (**F1750**): in the worst of four seconds they keep about 35 inputs of 128, where they kept 104, and this one keeps 98.

**Heads were an order.** The checkers took a frame with a greater head for a later one, and convicted 16 seeds of 40. A player's verdicts bound the match's head at each of its frames, so that bound now orders them.
Used for everybody, it lost three of the checker's own tests. So it applies only where an upper bound on the debt allows it, and an input that was submitted after a verdict still proves its head later.

**The first cheat was no cheat.** Its runs of inputs ended in the writer's spare zeros, so it was refused as too far ahead and gained nothing in every test. A gain of exactly zero, where the allowance should have given some, gave it away.

## A successor may have had the input first

The checker dates a held-back frame by the player's next accepted input, which would have let it see further. On seed 542 that input was accepted after a handoff, by a successor that had had it as a standby.
So a verdict was dated too early, and a frame that had left 16 ms before it was convicted. Across a change of authority the checker now allows the whole window.
