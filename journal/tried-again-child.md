# Tried again: games' processes, fetched pieces and standbys' replay

Real relays on three cores of a busy machine, by a model that wrote none of the changes. "Before" is 5e179ca9.

## Found

| | | |
|---|---|---|
| F1570 | Limits on addresses or on the size of files kept children from starting | [Mended](the-way-to-the-child.md) |
| F1571 | A seat gave up fetching though another had gained the pieces | [Mended](F263-pieces-waited-while-seats-changed.md) |
| F1572 | clang 14 could not compile `sheaves.cpp` | Mended |
| F1573 | Most results of Crates are `doubtful`, and so not `checked`, once the authority has changed in the faults below: 14 of 15, and 9 of 11 before | Open. It has the documented form, but whether each doubt is needed was not traced |

## The way to a process

| Tried | Outcome |
|---|---|
| Three builds on one thread, two with a process for each match. Three matches hang and two crash, and 12 children get `SIGSTOP`, `SIGKILL` or `SIGSEGV`. With and without real time | The five end as `game_fault` at the right tick. All 26 others finish `checked`, with no takeover, refusal or wait of 250 ms. The same before |
| 20 matches of Crates, and 24 children stopped or killed | No fault or takeover, and all `checked` |
| Three states of 4 MB | A relay and its children hold 125 MB, and 92 when the matches have ended. Before, 149 and 99. A mailbox's pages come back when its child ends, as the inbox's did |
| 19 scripts of earlier bugs, in hosting, divergence and large states | All hold, once each |
| The game tests under ASan and UBSan, and 2.4 million runs of the mailbox's fuzzer | Pass |

The filter of system calls is unchanged, and a game could already write to all that is now in the mailbox. The rooms that a call is shown keep their fences, but now lie at known distances from each other.
The fuzzer no longer cuts parcels across turns, which cannot happen, and now also requires every remainder to be found as damage. It is as strict.

## Fetched pieces

Seven relays, each with `recordings.db` locked by another process, and one match of 24 players with 1.8 to 4.9 MB that no disk had taken. The locks went only after the faults.

| The first three seats | Whole again after | Recording |
|---|---|---|
| Killed in turn | 1.0 s each | Replays |
| Drained in turn | 0.6 to 3.7 s | Replays |
| Drained at once | 4.3 s | Replays |
| Killed in turn, on a network of 30 Mbit/s, the second while the match was not yet whole | 8.4 and 5.8 s | Replays |

Every drain had exited with 0 once the locks were gone. No run had delay or loss, since this kernel has no `netem`.

Of seven deliberate breaks in `Sheaves`, `Fetching.*` caught five. Two new tests catch the others: a new source that begins where the last stopped, and a giver whose log is behind.
The story of F263 lost its mark of a known bug and now requires a whole recording, which is stricter.

## Checked results

The faults of `scenarios/failover.toml`, with one thread a relay. The lab called several runs void for timing, which does not excuse a violation: there was none.

| `checked` | Now | Before |
|---|---|---|
| Skyline Brawl, 50 matches | 72, 70 and 72 of 72 | 72 of 73, and 51 of 72 when its standbys turned to checkpoints |
| Crates, 30 matches | 9 and 9 of 39 | 3 of 39 |
| Crates, 8 matches, two seeds | 1 of 9 and 4 of 10 | 4 of 9 and 6 of 10 |

In the last row every unchecked result was `doubtful` (F1573), and every match that kept its authority was `checked`. The faults hit the busiest relay, so they met 15 matches now and 11 before.
