# K21: long support is given back when starvation ends

**Problem.** Starved relays promise each other up to 1.8 s of support ([K26](K26-starved-relays-stall.md)), and a promise had to run out. So an authority that failed soon afterwards was replaced late.
Of 47,000 fresh seeds, three missed the second, and this was the cause of two (90005920, 90115819).

**Design.** A live authority can give a promise back.

1. Each pulse has a *phase*, which counts the starts and ends of its sender's forbearance. It shares a byte with a flag.
2. An authority that sees one end cuts what it was promised in it to 600 ms from then, and takes nothing from a pulse of an older phase.
3. The standby knows that this has happened when a later stamp of its own is echoed. It is then bound for only 600 ms more, and the drift.
4. So no frame may carry a lease of over 600 ms, since it may be waiting at another relay.

Nothing is taken back from a process that has been replaced, which may still be running.

| Option | |
|---|---|
| Promise little, and only wait long before voting | Dropped on paper. A starved authority would keep its office with no lease, and send no frames. |
| End the term, and pledge again | Dropped on paper. It costs messages for each match, and a standby cannot tell when its authority has let the old term go. |
| **Give it back between the shards** | No new message or duration |

**Gain.** Three relays wait a mean of 200 ms for each turn, for 2.1 s, and the authority then crashes. Of 40 seeds, these waited over a second:

| The crash comes after | 0 | 0.3 s | 0.6 s | 0.9 s | 1.2 s | 1.5 s |
|---|---|---|---|---|---|---|
| Without step 3 | 34 | 36 | 37 | 34 | 19 | 5 |
| With it | 34 | 33 | 15 | 3 | 1 | 0 |

A thread's last wait can outlast the fault by a second, and it must then run smoothly for 250 ms.

**Cost.** A frame is dropped if its thread stalls for 600 ms between making and sending it. Under starvation it had up to 1.8 s.

**Left.** An authority that dies before it has heard gives nothing back, as in seed 90005920.

**Recovery after starvation** seemed to take up to 1.6 s with no failure at all, in 2 of 8 runs, and I blamed the same promises. The one that I traced showed otherwise: the simulator charges a backlog's datagrams in one turn, which outlasted the fault.
Play was back 170 ms after the last thread was. The other six runs had their frames back within 0.5 s.

## The other seeds

26,000 were plain, 14,000 had `--entries` and 7,000 `--joined`.

| Seed | Cause |
|---|---|
| 90008456; 91106885, entries; 90115410 | [F350](F350-a-seat-that-skipped-records.md), [F351](F262-a-dropped-seat-was-forgotten.md) and [F352](F213-ticks-given-seconds-ahead.md) |
| 91109194, entries: 1.2 s | A relay's clock had stood still for 1.7 s. When a match came back to it, the entry relays took its frames to be that late, and dropped them. Open |
| 90105373: traffic | After a bad link, two clients kept to datagrams of 201 bytes, and sent three a tick. Open |
| 90108635: traffic | The same messages took twice the bytes after narrowed links, probably by probes' padding. Open |
| 91107409, 91109428, entries: frames | 32 players with views of 6.6 kB, and over 4% loss on the trunks or the line. Not traced |
| 91001316, entries | The auditor's error. It compared two authorities' clocks at the end of a turn that had stalled for 5.5 s, and now does so at its start |
| 92001706, joined | The simulator's error. Its backend asked twelve relays in a row that were down, nearly all for good |
| 91100923, entries | The checker's error, as in [70190940](K21-K22-K29-last-seeds.md). It now doubts only the last window of a player whose last frame confirmed its own head and was not final, and no tick that an ordinary frame had confirmed |

Two of CI's seeds failed once the traffic had changed. One was [F353](F237-following-a-slewed-clock.md). In 101 with `--entries`, the auditor held a successor to ticks that its inherited log had sealed, which the promise excepts.
It had made that exception only for inputs from before the successor's first frame.
