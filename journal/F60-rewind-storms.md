# F60: rewind storms seemed to cost bystanders more than in 0.2.1

**Found by** the independent stress test, on a host that stole more time during the runs of 0.4.0. Calm matches had 95.0 to 98.7% of their frames on time, against 98.2 to 99.9%.

**Measured again** on a 32-core virtual machine that ran nothing else, the two builds in turn, three runs each. The trial has 220 matches on four relays, with players who have 150 ms of jitter. The busiest relay is paused for 150 ms and later killed.

| Mix | Build | Calm frames on time | Refused | Unprovoked takeovers | Longest gap | Matches a busy core |
|---|---|---|---|---|---|---|
| 15% jittery, 12 µs a step, 4 threads | 0.2.1 | 99.99 to 100% | 0 | 0 | 250 to 290 ms | 96 to 99 |
| | 39488ab | 100% | 0 | 0 | 455 to 466 ms | 81 to 90 |
| 30% jittery, 30 µs a step, 3 threads | 0.2.1 | 100% | 0 | 0 | 266 to 280 ms | 67 to 70 |
| | ef7d890 | 100% | 0 | 0 | 441 to 500 ms | 61 to 62 |

**Conclusion.** Bystanders fare the same, so there was nothing to mend. A match costs about a tenth more than in 0.2.1, as was [known](cost-since-the-controllers.md), and on a starved host that would show first in the newer build.
0.4.0 itself was not measured again. The median gap at a takeover is shorter than in 0.2.1, and the longest is longer, though well inside the second. I did not trace that. Each build was measured by its own lab.

**Test.** None is new, since no fault was found. The stories of overload hold calm matches to their frames.
