# F632, F1309: one verdict on a slow machine

**The problem.** Beside one machine that was up but slow, 0.7.0's sound relays passed one match around 33 times, the slow machine kept its matches and standbys, and nothing told the operator.
Every reason to move was judged for one match, and forgotten in 1 to 7 s. A clock that was slewed by 8.3% was noticed by nobody. [The first fix](F632-handoffs-behind-a-starved-entry.md) had closed one way into the loop.

## The design

**The relay judges itself** (`control/peers/vitals.*`), from the probes that it sends anyway, and says so in its beacons. Judgement by others would need them to agree, and each sees only its own path.
A relay that is too ill to be heard is down, which was handled already.

| Symptom | Measured as | Why a sound relay does not show it |
|---|---|---|
| Line | The median, over its neighbours, of the share of probes that are lost or 25 ms later than the least of the last four | Distance, a longer route and one bad neighbour leave the median alone |
| Stalls | The share of a thread's periods with 20 ms in which it was due and did not run | Time in which it worked does not count, and a full thread is not judged |
| Clock | The median of its neighbours' rates against its own, over a second | A leap spoils one reading |

Twice the neighbours' own figure is taken off the first two, so where all are slow none is ailing. The worst symptom feeds one leaky sum of evidence, in place of a threshold and a timer for each:
a grave one takes 3 s, and a stall of 40 ms every 1.5 s about 15. With a sixth of that evidence the relay is `pressed`, so that no match moves to it meanwhile. A third was too late: in one seed of 30, a match that had been taken over went straight back.
At most a third of a neighbourhood is out. If too many go at once, the higher ids come back.

**Nothing is forbidden to an ailing relay, it only comes last.** A group that can have no other seat takes one there. A standby is replaced by the ordinary change of seats, so its replacement is in first.
Matches leave for a standby that they have already, since a snapshot would cross the bad line, and only if that has room. The heir then waits for the best site as it does for one that restarts, or each match would move twice.

**A match remembers its moves** (`MoveMemory`): for each of four kinds of trouble, a count, and whether the trouble has gone away since. While it has not, the relay was not the cause, and the match stays.
This rides in the release, which every vote repeats, so it outlives takeovers too. The log was the first plan, but recordings keep the log for years, and losing this memory costs one move.

**Entry relays** stop offering themselves, as when they drain, and the client now leaves one that does. Released clients cannot be told to. An ailing relay passes on no probes, so once such a client has left, it does not measure its way back.
That part has no test with a released client.

## What failed

- **The longest gap between two turns as the sign of a stall,** which 0.7.0 used. A game that takes 25 ms for a view had its relay ejected (`SlowGames.MakeTheirSpectatorsViewsInPieces`). The gap is now cut to the time that the thread did not run, and the simulator reports its pauses as such time.
- **A verdict for each process.** With only a narrow link, one of a machine's two relays was judged first, that relieved the link, and the other was never judged. It kept a third of its matches, and one moved five times.
  A relay now needs only a sixth of the evidence if another at its address is ailing. It needs some, since many relays can share an address.
- **Letting placement go on while players lose frames.** The match went home after 8 s, for nothing.
- **Ending the loop broke `NarrowPaths.APlayerWhoseViewFitsNoPiecesIsToldSo` (F1470).** That client had been told only because each needless handoff sent it a new burst of frames. It now closes after three whole messages have vanished.

Not built: a floor for the round trip that rises by 1 ms in 5 s, which would eject a relay for two minutes after its route grew by 50 ms. And keeping a match on the ailing machine while its players can reach no other: they still wait 5 to 7 s there.

## The reasons that stay

The plan was to delete most of the rules for one match. Each was switched off in turn, and the stories were run:

| Without | Fails |
|---|---|
| One stalled trunk and one waiting player | `BadLine.ThatStallsOneTrunkAndOnePlayerIsLeftByTheOtherTrunk` |
| Heavy loss on every trunk | `Resumed.AfterAnAuthorityWhoseLinkLosesAThirdOfItsDatagrams`, and one more |
| Most players lose large frames | `LongWait.WhenTheRelaysBufferIsTooShallowForTheFramesThatConfirm`, and one more |
| Every player comes by a standby | Four, such as `Resuming.K21AnEarlierAlarmDoesNotKeepAClientFromTheStandbys` |
| Starved players, with the line in doubt | `Links.AFullRelayDoesNotHoldAPlayerToAPathThatItCannotHear` |

They act within the promised second, or see the players' paths, which probes do not cross. A verdict that outlasts one pause can do neither. So they stay, and the memory bounds them.
What went: shedding for stalls with its four constants, the pause after a troubled predecessor, and `blames_players_lines` with its bit in every append.
**So this code is longer than in 0.7.0, and not shorter as was the aim.**

## Measured

Rehearsed fleets of five machines on quiet cores, three runs each, of the first landing. The slow machine loses 40% of its time, and carries 45% of its packets.

| Case | Most moves of a match | Moves between sound relays | Its seats left after 20 s | First wait, ms | Later waits, ms |
|---|---|---|---|---|---|
| Players on the network | 1, 1, 1 | 0 | 0 | **1,287, 1,602, 1,751** | 0 |
| Players on wires | 1, 1, 1 | 0 | Not judged | **1,001, 1,001**, 919 | 0 |
| Only stolen time | 1, 1, 1 | 0 | 0 | 0 | 0 |
| Only a narrow link | **3, 5**, 1 | 0 | **A third to a half, twice** | **1,513, 1,597, 1,469** | 420, **1,443**, 0 |
| Two slow among eight (two runs set up) | **3, 3** | **5, 6** | 0 | **5,819, 6,592** | **1,653, 1,151** |

The shared verdict, the earlier suspicion and [a vote for each site](F1530-a-sound-relay-took-the-blame.md) came after these. So 09f3cd62 ran in turn with 0.7.0, three times each, with four cases side by side on 32 quiet cores.
No run broke a promise or lost a result. Each cell has 0.7.0's runs, and then today's. Bold figures miss the limit.

| Case | Most moves of a match (2) | Moves between sound relays (3) | Its standbys left, % (10) | First wait, ms (999) |
|---|---|---|---|---|
| Network | 1, 1, 1; 1, 1, 1 | None; none | **51, 61, 60**; 0, 0, 0 | **1,487, 1,794, 1,362**; **1,077, 1,576, 1,176** |
| Wires | **9, 28, 13**; 1, 1, 1 | **30, 121, 34**; none | Not judged | 918, 984, **1,001**; 985, 868, 801 |
| Only a narrow link | **5, 3, 9**; **3**, 1, **3** | None; none | **43, 52, 66**; **30, 53, 31** | **1,821, 1,767, 1,746**; **1,663, 1,737, 1,814** |
| Two slow among eight | **4, 4**; **3** | **5, 8**; 1 | **63, 62**; 0 | **6,827, 7,492**; **6,731** |

On wires every term held three times, though the slow machine's own players waited up to 7.5 s. With two among eight, one of 0.7.0's runs and two of today's did not set up, since the fleet was not calm beforehand. Whether that is the crowded machine or the verdict is not known.
**A link that is only narrow still escapes the verdict.** My guess is that it is sound again once some matches have left, so the evidence leaks away.

With a clock slewed by 8.3%, a real match is back at 60.0 ticks a second, and `mesh check` names the relay. The cost to an idle control plane, four medians of eight ten times a second, was not measured.

The new stories ran on 21 seeds. Two missed once each, and were not traced (F1472): beside a narrow link two players still had only 32 and 40 frames a second, and a match whose players were deaf moved again after 52 s.

## A link that is only narrow

The guess was right. In a full simulated cell the symptom lasted 2 s, until the matches had fled. They came home after 8 s, filled the link, and fled again: three or four moves each.

Nothing passive can tell a link that is narrow for good from one that dipped, once it has been relieved. Remembering the first flood and convicting at the second still moves a match three times.
So the flight itself is evidence: a relay that is suspect by its own probes, and that two or more matches have just left for its line, is ailing at once. A threshold of four missed relays with two matches, on 4 seeds of 8.

**Cost.** A dip of a second now takes a relay out for a minute, and not for 7 s. That is harmless only while the others have room, so a quarantine ends with its symptoms if most neighbours are pressed.

On eight seeds every match moved once, and the machine kept no seat. One real run agreed, with a first wait of 723 ms.
