# Recordings, dates, thinning, large states and slow machines, tried on real relays

A model that wrote none of these fixes tried them on loopback meshes of 3 to 7 relays, on three cores of a busy machine. Players checked their frames, events and outcomes against their verdicts. Each row is one run unless it says more.
No match was lost, and no player saw a wrong thing. The finds were two false verdicts, [F1530 and F1531](F1530-a-sound-relay-took-the-blame.md), which are mended.

## Recordings, dates, thinning and processes

| Fix | Tried | Outcome |
|---|---|---|
| F1101 | A start with `recordings.db` hung, failing every read, a folder, or overwritten at its head | 16 of 16 recordings downloaded in each. Creations, a drain and `no_such_match` were not held up. In the first three the others said "catching up" until it was mended, which holds up only a removal by the manual. `mesh check` named the relay and the cause. |
| F1101 | A removal beside such a relay, which then died, came back mended, and died again | No other was caught up before it was mended, and all awaited it while it was dead. 30 of 30 recordings. |
| F263 | No disk takes anything for 57 s, and the three founders are killed 4 s apart | The recording of 6.9 MB was whole, and replayed. |
| F1223 | Steps of 20, 600, -20 and -600 s, the last two after an outage of 8 s. Then every relay is killed in turn. | 64 of 64 starts were right to the second or one early. |
| F1300 | 25 aimed pauses of a thread with 360 players | None thinned. 0.7.0 thinned after 4, by 4,629 datagrams. With 160 players neither did. |
| F1300 | A flood of 11 million spoilt copies of a player's datagram a second | It thinned, and nobody waited 250 ms. |
| F1300 | The same under a quota of 20% of a core, three runs of each build, with pinned matches | Both thinned in every run. Longest waits: under 0.25, 0.50 and 0.51 s. In 0.7.0: under 0.25, 0.33 and 0.81 s. |
| F890 | 150 KB with a marking step and 256 open files, then a death | 30 were admitted and 30 refused with `no_room`, which named the limit. All were saved, with no wait. |
| F890 | The same with 150 processes for a user that all four relays share | Nine creations were `unavailable`, and said why. All 55 others were saved. The longest wait was 2 s. |

## Slow machines

| Tried | Ailing |
|---|---|
| The demo on two cores; seven sites on five continents with 8 ms of jitter and 1% loss; `overload.toml`; four relays with heavy steps on three cores | None. The second and third missed their service levels, with no violation. |
| Five relays that all stall, apart or together; 50 pauses of all; rolling restarts | None |
| One of three stalls | That one, in 3 s. Only pinned matches stayed or began there. A neighbour's death lost none of 13. It recovered a minute after the verdict. |
| One of four loses 25%, and two others drain | That one, in 6 s. Its 5 standbys left, and it took 12 once no other could. The first drain took 2.8 s. |
| One of four stalls in a mesh that is full by its processes, and another dies | That one. No match lacked a seat until the death. |
| Two of three pause for 0.25 s, or two of four for 0.5 s | One of them |

`status`, `mesh check`, both metrics and the console's page of the mesh name the relay plainly. The alert was read and not run.

## Seen and left

- The relay that cannot read its recordings says that it is caught up itself, and the others say "catching up" without naming it. The manual asks for every relay's word, and now points to `mesh check`.
- After a death in a mesh that was full by its processes, 3 of 32 matches stayed on two seats for the 10 s that were watched. With no ailing relay 6 of 33 lacked one too. Since F890 this limit also binds games of 64 to 256 KiB.
- A relay whose line loses 30% is `down` to its neighbours at times, and `ailing` at others.

**Not tried:** F1100 and a slewed clock on real relays, entry relays, and an overwritten file's salvage at a large size. `pause-thins-timely-inputs` did not set up on three cores, so no input's tick was checked after a pause.

## The changed checks

| Check | Verdict |
|---|---|
| `Shedding.MatchesLeaveAMachineThatKeepsStalling...`, replaced by a story | It was weaker: 2 matches left in place of 60, and nothing showed that any began there. It now has at least 12, and wants exactly one move of each and none of any other. |
| `distrust_lease` in F1309's story | Sound. It is a new story, and only the rates beyond the promises use it. |
| The simulator reports a pause as waiting | True to the real thread: `SIGSTOP` gave `stalls`. |
| The marks of F1101, F1100, F890 and F1223 removed | As strict or more. F263's was not compared, and was tried above. |
| The referee's dating tests are handed the first instant | Weaker alone, since the successor is told the answer. `StartDates.F1223*` covers how it is told, so together they are as strict. |

Three tests had not been seen to fail. Each does with its rule taken out: `NorWhileItsRecordingsCannotBeRead` if an unreadable answer counts, `OnDisk.F1100*` if an offer's date is ignored, and `OnlyAStateThatIsNotHashedWhole...` with the old threshold.
