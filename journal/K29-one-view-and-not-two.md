# K21, K29 and F386: a line that buffers one view and not two

**Problem.** Of 43,000 fresh seeds, nine resumed or recovered late. Four had views of 9 kB, and the two of those that were traced, 610005975 (a wait of 9.9 s) and 611003646 with `--entries`, had this cause.
With late players a frame can hold two large views. A shallow buffer drops its end every time. A settled frame gets through, but the next leans on that old view, is as large as before, and is lost.

Pacing those frames would be the true cure, and is not allowed: a provisional frame that left late could lack an input whose verdict had been told.

## Making it common

The simulator was changed, for the measurement only, to draw 6 kB views and buffers of 8 to 20 kB. Each row is the same 1,500 seeds.

| | Missed the second | Waited over 5 s | Too few frames after 8 s |
|---|---|---|---|
| Before | 7 | 3 | 26 |
| **All four changes** | 5 | 0 | 19 |
| Without: a frame that leans on a settled one holds one view, which the client now allows after any large settled frame | 2 | 1 | 40 |
| Without: a settled frame that comes within two rounds counts as a sign of overflow | 5 | 0 | 14 |
| Without: a settled frame follows when none that *confirms* is acknowledged for 400 ms | 3 | 2 | 11 |
| Without: a relay that is full sends a settled frame after 2 s, where it never did | 5 | 2 | 17 |

Differences of a few are chance. Two of the changes do not earn their place in this table.

- **The second is what [the first attempt](K21-K22-K29-last-seeds.md) lacked.** A line that cannot buffer even one view loses less of a smaller frame. Its reported loss fell under 30%, so the controller took it for slow and paused for a second after each frame.
  `LargeViews.KeepComingThoughEveryChange...` waits 2.7 s without it.
- **The third trades frames for shorter waits.** Without it, frames of one view flow while no tick is confirmed, for up to 2.6 s in `LatePlayer`. With it the worst is 1.4 s, and a quarter of the frames go.

Keeping the client's wish across a change of path gained nothing, and was left out.

| `LatePlayer`, with views of 10 kB | Recovers | Frames a second | Longest wait |
|---|---|---|---|
| A buffer of 12 kB, before | 3 of 16 | Mostly 3 | 0.7 to 1.7 s |
| After | 32 of 32 | 24 to 106 | 0.9 to 1.4 s |
| 16 kB, before | 4 of 16 | Mostly 2 | 0.7 to 1.9 s |
| After | 32 of 32 | 34 to 103 | 0.6 to 1.4 s |
| 8 kB, before | 0 of 16 | 3 | 0.5 to 0.9 s |
| After | 0 of 32 | 3 | 0.5 to 1.6 s, and over a second in 3 |

**Cost.** The last row. Clients of 0.5 do not allow single views until a frame of two has come, so they gain only the second and fourth changes.

**Left.** The second is still missed on such lines, since a successor sends two large frames in vain before its first settled one. And a relay with few players takes one player's loss for its own full link, and thins everybody's frames.

## The other five seeds

| Seed | Cause |
|---|---|
| 612000721, joined | [F651](F651-a-restart-lengthened-support.md) |
| 610006552, 610015117; 611002572, entries | Frames take three times the bytes of the match's second second, from which the check takes what is usual. They had grown by the fourth, so this may be the young match and not the faults. The check is unchanged |
| 610026938 | The messages are as before, and the bytes twice that. Only probes' padding is in no trace |

## The sweep for 0.6.0

33 of 250,000 plain seeds failed, where 35 did for 0.5.0, and 8 of 20,000 with `--entries`, where 11 did. So these mends did not move the rate.

Too much traffic is now the largest class, with 16. All have views of 3.6 kB, whose ballast changes with every rewind across it. In 660057282 and 660078274 frames had reached their final size before the first fault,
just after the one second from which the check takes what is usual. A later or longer sample is the next thing to try.

Seed 660179053 looked like a broken window, and was the wiretap's error. An authority sent the first slice of its vote and was stopped. The heir had the other slice from an append of the same records, and was elected.
The wiretap saw a whole vote only 370 ms later, and so took late inputs to have come before the election. It now counts any slice of a vote.
