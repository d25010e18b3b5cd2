# One congestion controller, by delay and by loss

**Problem.** Clients, authorities and trunks had no limit on what they sent into a stalled or full path. All three send a message a tick and
may skip one, so they seldom use all that they are allowed. A law for bulk transfers, which finds the limit by hitting it, does not fit them.

## Three laws on the same paths

The model is `tests/congestion/model.h`: 200 bytes 60 times a second, 50 ms of round trip, one bottleneck, 60 s. The two other laws are in
commit 2510640: a window that is cut by 0.3 for a loss, like Reno's, and one that steers toward 40 ms of queue, like LEDBAT's. Each cell is the percentage
of messages sent, the percentage that arrived, and the queue in ms at p95. The last four paths replay round trips measured on 5G and Starlink.

| Path | No control | By loss | By delay | Chosen |
|---|---|---|---|---|
| 2% random loss | 100 / 98 / 0 | 100 / 98 / 0 | 100 / 98 / 0 | 100 / 98 / 0 |
| 10% random loss | 100 / 90 / 0 | 99 / 90 / 0 | 100 / 90 / 0 | 100 / 90 / 0 |
| 30% random loss | 100 / 71 / 0 | 66 / 47 / 0 | 100 / 71 / 0 | 100 / 71 / 0 |
| 130 ms lost every 2 s | 100 / 93 / 0 | 87 / 80 / 0 | 87 / 80 / 0 | 100 / 93 / 0 |
| 220 ms stall every 3 s | 100 / 100 / 83 | 96 / 96 / 0 | 96 / 96 / 0 | 100 / 100 / 83 |
| Half the rate, 2 s buffer | 100 / 50 / 2016 | 51 / 50 / 1983 | 50 / 50 / 50 | 49 / 49 / 100 |
| Half the rate, 10 ms buffer | 100 / 50 / 16 | 67 / 50 / 16 | 100 / 50 / 16 | 58 / 50 / 16 |
| Half the rate, 2 s buffer, 5% loss | 100 / 50 / 2016 | 52 / 50 / 450 | 52 / 50 / 83 | 51 / 49 / 116 |
| Half the rate, 300 ms away | 100 / 50 / 2016 | 51 / 50 / 1833 | 50 / 50 / 66 | 49 / 49 / 116 |
| 50 senders, half the rate, 100 ms buffer | 100 / 50 / 100 | 54 / 50 / 100 | 50 / 50 / 51 | 49 / 49 / 77 |
| 50 senders, half the rate, 5 ms buffer | 100 / 50 / 5 | 54 / 50 / 5 | 54 / 50 / 5 | 54 / 50 / 5 |
| The route grows by 150 ms | 100 / 100 / 0 | 100 / 100 / 0 | 12 / 12 / 0 | 99 / 99 / 0 |
| 5g-n78-driving | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 |
| starlink-calm | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 |
| 5g-n8-driving | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 | 100 / 100 / 0 |
| starlink-rough | 100 / 100 / 0 | 99 / 99 / 0 | 99 / 99 / 0 | 100 / 100 / 0 |

Loss alone fills a deep buffer and starves a lossy line. Delay alone keeps the shortest queue, but is blind to a shallow buffer, and takes a longer
route for a queue for good. Both lose frames to bursts and stalls on a line that has room. The chosen one gives up about 60 ms of queue on a full line
to do none of these things. The traces barely part the laws.

## The choice

A loose window, always, so that a silence gets only probes. A rate, only after two rounds of standing queue or heavy loss. And every rate is an
experiment: if sending less does not lessen the delay or the loss, that belongs to the path, and the rate is lifted.

## Wrong guesses

- **Rounds of one round trip.** A queue lengthens the round trip, so the worse the queue, the slower the answer: 9 s to drain at a quarter of the rate.
  Rounds of 95 ms, with the bytes in flight as a check on stale samples, take 3 s.
- **A queue that stands still is a longer route.** A controller that works also holds its queue still. It raised its base again and again, to 1.5 s
  of queue. The test is now that the queue stayed put *while the sender slowed by half*.
- **Three cuts for loss before giving up.** On a line that lost 20% at random, 9 frames a second were left. One cut decides, and 48 arrive.
- **Probes wait for twice the last gap between confirmations.** After a blackout that gap is the blackout, and recovery took 2.2 s. It now grows by steps.
- **A delay near the target settles itself.** A route that grew by 35 to 70 ms under a rate held the sender at 18 to 90% for good. The simulator's check of
  recovery found it. Draining the queue now and then shows the true base, but in a shared queue one sender's drain shows nothing, so all on a machine drain
  at the same moment of its clock. That costs evenness: the worst of 50 senders gets 0.40 of its demand where 0.50 is fair, and got 0.49 before. The test's limit went from 0.45 to 0.38 for it.
- **Lost datagrams measure loss.** On a line that fades, the calm after a burst seemed to show that the cut had helped, and players stayed at a third of
  their frames. Clients now count a run of losses as one.
- **Faster growth** took the queue at p95 from 100 to 150 ms and did not shorten the recovery that it was meant for.
