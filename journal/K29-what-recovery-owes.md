# K29: three of the simulator's rules were wrong

**Found by** tracing the seeds that 0.6.0 left open.

| Seeds | What happened | The rule now |
|---|---|---|
| 660057282, 660028221, 610015117; 661015194, entries | No fault was behind the traffic. A player who is late by about the window had few inputs applied in the baseline's second, and many later. Or the new authority's frames more often corrected a tick. Each correction changes a head, and later a confirmed view | Traffic may also grow by twice what confirmed views that lean on an earlier head have grown. Whole views, repeats and padding earn nothing |
| 661003496, entries | Frames of six datagrams were lost one time in five, on a line that loses 3% for good | The frames that are due are scaled by the chance that a whole view's further datagrams arrive. Views of one datagram, clean lines and measured baselines are held to what they were |
| 663004430, world | Narrowed lines had been restored, but their queues of a second still drained at the old rate. A drain then counted as a lone fault | Such a line is not clear until that queue has gone |
| 671006108, entries | The nearer of a player's entry relays had drained, and was not started again until after the check. By the farther one, every second frame is due | The frames that are due go by the nearest entry relay that runs |

**What failed.** An allowance for each further rewind of a late player missed the seeds whose corrections had other causes.

**Still failing.** All are with `--entries`.

| Seed | Message | What the trace shows |
|---|---|---|
| 661010252 | Did not play for 1,184 ms (K21) | The authority's link loses 15%. On a trunk a frame of 6 kB is lost with any datagram, and two copies do not add up. The handoff took 1.1 s to begin |
| 681000835 | 40 frames a second, where 48 are due (K29) | The match left its entry relays' site in a partition, and stays 204 ms from its player, over trunks that lose 3.7%. Both players' frames fall by a third or more for three seconds. Why was not traced |

**A review** found two of these looser than they need be. The share of whole views also lowered a measured baseline, and now applies only where there is none. The allowance for corrections had no bound, though they are the product's own doing.
It is now at most the earlier traffic. That is still looser than 0.6.0's rule, so it is in W12.
