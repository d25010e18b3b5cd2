# A match moves only to an heir that is better off

**The problem.** [One region](one-region.md) at half load made 572 needless `placement` moves. Run again at full load, on hosts that stole 10 to 20%, it collapsed: 22,056 needless moves, of which 14,345 were for `line`, 4,331 for `players` and 2,324 for `ailing`.
Seven of its 20 machines led under 100 matches on average, and were still 48 to 66% busy. Six were 81 to 87% busy and dropped 330 to 770 packets a second.

The loop was this. A machine shed its matches. Their players could reach no other, so they now came by its entry relay and two tunnels, at about twice the cost. The heirs filled, their tunnels queued, and they shed too.
Nothing asked whether a hasty flight's heir had room, whether its line was any better, or whether the players could reach it.

## What changed

| Rule | Why | What shows it |
|---|---|---|
| Placement moves a match only to its pin or its best site | Any other site is one more move, and after each fault another seems best. The rules for waiting for the best site went with it | A unit test |
| An heir must have room | A slow relay beats one that is overfilled | `GivesNoMatchToAnHeirThatHasNoRoom` |
| An heir must have had a steady line: under 3% of its probes late or lost, over ten seconds | At any one moment a busy neighbour looks better than a machine that is in its bad second | `WhoseLinesQueueByTurns`: 10 flights while the limit was too lax, and then none |
| A match stays if no player has a way in but its own machine | The players would take the trouble along, and add a tunnel to it | `KeepsAMatchWhosePlayersCanReachNoOther`, and the rehearsal below |
| One player's wait must reach 400 ms less two round trips to the heir, and at least 250 | A near heir resumes sooner, so it can be called later | The table below |
| Matches leave an ailing relay only until 9 s after its symptoms | Otherwise they trickle off a machine that is sound again, whenever an heir has room | `KeepsTheMatchesThatOutstayedItsSymptoms` |
| Flight convicts a relay if most of its matches fled, with any symptom | Before, two matches of hundreds were enough beside a suspicion. But a narrow link was often relieved before that suspicion (F1560) | On eight seeds no match moved twice. Two still had one standby there after 13 s |

The cost of the first rule is that a match whose best site is gone for good stays with its heir, though a third site may be a few milliseconds better.

## Measured

[A simulated region](tried/busy-region-probe.patch) has eight machines and 32 matches. About every 4.5 s each tunnel is 5 to 140 ms late each way for up to a second, and loses up to 10%. Threads stall for 5 to 45 ms.
The figures are `line` moves in 15 s, one for each seed. `AFullCell`'s first wait is beside them, on six to eight seeds.

| Rules | `line` moves | First wait, ms | Fails |
|---|---|---|---|
| As before | 17, 23 | 448 to 937 | |
| A wait of 400 ms for every heir | 11, 6 | 448 to 937 | The promised second between far seats |
| That, and sitting out 1.2 s of loss or of a queue under 350 ms, and no conviction by flight | 4, 3 | 688 to **1,076** | The same |
| Room and a steady line alone, in the first 15 s of such weather | 15, 17, 10, 19 | | |
| Those, the longer wait and sitting out loss, after 10 s of it | 1, 7, 1, 7 | 448 to 937 | See below |

The last two rows had a limit of 5% for a steady line. The rules as they now stand were not run on this region.

One rehearsal had five machines on wires with 60 matches, and one slow for 26 s. It also sat out loss. Four matches moved, all from the slow machine, which kept none of others' 37 seats.
Packets were 0.90 and 0.97 of health. Its own players waited up to 4.3 s, and nobody else for a second. The old rules were not run beside it, and it is far smaller than the fleet in which they waited 50 s (F1610).

## What failed

- **A limit of 5% for a steady line.** Machines with a bad second in every seven and a half read 4 to 8%, so one of two heirs usually passed. A standing queue counts as late for only four probes.
- **An unsteady heir as everybody's last resort,** after a wait of 600 ms. Machines that queued by turns still passed matches round. It is now only for an authority whose own line was steady.
- **[Sitting out heavy loss for 1.3 s](tried/sit-out-heavy-loss.patch).** It kept matches through half a second of 40% loss. But a relay that is over an allowance which drops then stays over it for longer:
  `Allowance.OneThatAProbeForBytesMeets...` passed its limit of 3% on 2 of 16 other sets of seeds, where the old rules did on none. Without it that is 1 of 16 (F1650).

## Left

- A machine's bad second still moves matches if their players can reach an heir that is steady and has room. Nothing tells its first 400 ms from those of a machine that stays slow, and the promised second leaves no more time.
- A thread's relief from overload is reported as `placement`, and the terms count it as needless.
- An ailing relay's standbys leave by lot, a quarter each half second, so a few are left after 13 s.
- No reason to move was deleted, and `handoff.cpp` is longer than it was.

## It broke the promised second (F1831, F1850)

[A review](checks-changed-for-the-region.md) found that a line which loses a fifth was left too late beside full or jittery standbys. A second person found that, on a backbone with 30 ms of jitter, every line is unsteady, so a choked link was never left.
The promise comes before the launch's terms. A line that was steady lately and now loses with no long queue is broken, and may go to any heir that has cores to offer. And a log that does not commit may go to an unsteady heir.

| Seeds over a second, and the worst | Before these rules | With them | Mended |
|---|---|---|---|
| Full standbys, far | 0 of 60, 611 ms | 3, 1,060 | 0, 677 |
| The same with views of 12 KB | 0 of 6, 460 | 5, 1,664 | 0, 440 |
| Jittery standbys, near | 0 of 60, 861 | 4, 1,186 | 0, 962 |
| Jittery standbys, far | 1 of 60, 1,081 | 16, 1,654 | 1, 1,067 |
| Real relays, a link choked to 0.3 Mbit/s beside that backbone: two runs' longest gaps | 883, 787 | 1,325, 3,490 | 1,111, 981 |
| The same with a shallow buffer: frames a second, one run | 58 | 26 | 39 |

So the choked link is mended only in part. These failed, by `BusyMachines.WhoseLinesQueueByTurns...`, which allows no flight:

| Try | Flights there | The choked link's gaps |
|---|---|---|
| Any line that loses is broken, steady before or not | 10 | |
| The same, if its queue is under 100 ms | 9 | |
| An unsteady heir after any player's wait of 600 ms | 4 | |
| After 400 ms without a commit; 500 | 4; 2 | 885, 1,070; 1,037, 1,105 |
| After 600 ms without one, whatever the loss | 0 | 1,146, 1,104 |

## A line that goes bad at the heir

On seed 1808 of the simulator a match moved for its line, and a second later its new authority's line gained 185 ms. The match's memory said that this trouble had come along, so it stayed, and a player did not play for 4.7 s.
My first guess was the new rule for starving players. Without that rule the run was the same to the byte. A trace of each decision showed a queued line, a steady heir with room, and only the memory in the way.
The relays' own probes now overrule the memory, if they find the trouble here and not at the heir. The run is unchanged until the match leaves, 0.23 s after that fault began. Handoffs in 2,000 seeds went from 987 to 1,015.
