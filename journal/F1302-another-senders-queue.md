# F1302: another sender's queue, and whether padding earns its place

**The problem.** A file transfer on a relay's machine keeps the link's buffer filled, and takes whatever the relay gives up. Relays took 50 Mbit/s for 0.3 to 0.7, players got 22 to 45 frames a second, and half of the creations were refused.
A delay was excused only once it had been steady, which TCP's never is.

**The rule.** A link that we fill ourselves does so at the same rate each time. If the queue comes back though the limit has fallen by 30%, it is somebody else's, and its recent peak is taken off from then on.
The limit then climbs as it always does. If that makes a longer queue, the excuse is withdrawn, so a wrong guess costs one brief queue. This replaces the trial for a wavering route, and its three constants.

On real relays with four TCP flows, players now get 59 frames a second, and none of 11 creations is refused (one run).

## What failed

| Also excusing | What happened |
|---|---|
| A queue of any length | The tail of our own flood was excused, and a deep buffer filled to 1 s |
| By the first limit of the trouble | That is the demand, and not what the link carries. Every real narrowing was tried again, with queues of 500 ms |
| A queue that never quite drains | A link that we hold full has one. Queues of 90 ms |
| Whenever nothing more can be thinned | A mesh with every link cut by a third stopped holding its players, and moved matches 43 times |

**Left.** A foreign queue of over 75 ms, or one that comes with over 4% loss, still thins frames for nothing.

## Passive limit or padding

[The patch](tried/passive-link-limit.patch) takes out every probe: `LinkProber`, `Allowance`, and the padding in `LinkLimit`. It is 765 lines and 57 constants shorter, and leaves the reports' unused fields and the probes' tests in place.
Both builds have the trunks' rests. Four simulated relays were offered 60 matches of 120 Hz in 5 s, where about 32 fit with a reserve, and then one relay was killed. Each cell has two seeds.

| Each link | Build | Admitted | Frames a second | After the loss | Longest wait, ms | Moves |
|---|---|---|---|---|---|---|
| 6 Mbit/s | Padding | 29, 34 | 120 | 120 | 137, 148 | 6, 8 |
| | Passive | 60 | 111, 105 | 73, 75 | 268, 344 | 16, 20 |
| 13,000 datagrams, queued | Padding | 31, 32 | 120 | 120 | 248, 146 | 8 |
| | Passive | 60 | 94, 93 | 70, 66 | 396, 308 | 26, 18 |
| 13,000 datagrams, dropped | Padding | 31, 30 | 120, 119 | 120 | 126, 118 | 8 |
| | Passive | 60 | 83 | 62, 44 | 696, **1,267** | 72, 73 |

**Padding stays.** A passive limit is met only when the link is full, and by then the room for a site's loss has been given away. It would also do so under a slow ramp, so the trade is more than a first burst.
Where the allowance drops, as on clouds, that broke the promised second. The two were not compared on real relays.

So the code that judges lines, links and moves has not shrunk. `LinkLimit`, `Allowance`, both budgets, `LinkGovernor`, `LinkProber`, `Exodus`, `HandoffPolicy`, `MoveMemory`, `PeerHealth`, `Vitals` and `Strain` were 2,736 lines with 156 constants in 0.7.0.
They were 3,057 with 171 once the verdict was in, and are 3,060 with 168 now.
