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

## The first choice

"Chosen" above is this law, which [trials that end](#trials-that-end) has since replaced. A loose window, always, so that a silence gets only probes. A rate, only after two rounds of standing queue or heavy loss. And every rate is an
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

## Trials that end

**Problem.** In 625,000 simulated runs, 245 were short of frames or high in traffic 8 s after their last fault. The commonest cause was that law's way back
from a loss: it cut by the share of *frames* lost, often to a quarter, and crept back at 2.5% a round. It had also grown a timed drain, a forgiven base and
a second way to grow, and its senders were uneven.

| Option | Outcome |
|---|---|
| Steer to a target, with a drain every 2 s (ec53dc6) | Below, as "Steering" |
| Cut above the target and grow below it, with no drain | The queue never empties. Of 50 senders that begin behind it the worst gets 0.15 to 0.30, and a route that grew by 45 or 75 ms holds one down for good |
| **Cut until the sign has gone, then resume from what arrived** | Each cycle shows the base, so nothing needs a timer. A queue and a loss are treated alike |

The second was only ever a sketch in the model. Cells are as above. A message in five pieces is 6 kB, and arrives only if all do.

| Path | Steering | Trials |
|---|---|---|
| 30% random loss | 96 / 68 / 0 | 99 / 70 / 0 |
| Half the rate, 2 s buffer | 49 / 49 / 100 | 50 / 50 / 66 |
| Half the rate, 10 ms buffer | 61 / 50 / 16 | 60 / 50 / 16 |
| Half the rate, 300 ms away | 49 / 49 / 116 | 49 / 50 / 150 |
| 50 senders, half the rate, 100 ms buffer | 49 / 49 / 76 | 49 / 49 / 68 |
| Five pieces, 5% random loss | 96 / 75 / 0 | 99 / 77 / 0 |
| Five pieces, 0.6 of the rate, 40 ms buffer | 82 / 9 / 33 | 62 / 49 / 33 |
| Five pieces, 0.9 of the rate, 40 ms buffer | 99 / 54 / 33 | 84 / 84 / 33 |
| starlink-rough, over 120 s | 96 / 96 / 0 | 100 / 100 / 0 |
| The worst of 50 senders, where 0.50 is fair | 0.40 | 0.46 |
| Percentage sent with 150 ms of jitter, after a full spell | 22 | 88 |
| The same with 300 ms | 17 | 45 |
| Seconds back from a tenth of the rate, deep buffer | 0.6 | 1.7 |
| The same behind a shallow buffer | 5.9 | 3.1 |

The constants came from a random search over these paths, so the table flatters them. The simulator and real relays were the check.

### Wrong guesses

- **A constant added to what passed evens out shares.** It does not build up, and the shares wander by a tenth. Added to the rate, by time, it does.
- **The round after a cut shows whether it helped.** The buffer is still full then, so a full path was taken for a lossy one. That round is left out.
- **Any rate under what arrived ends the loss.** Two frames of 6 kB that leave together overflow 9 kB at any rate, so they are spaced. Spacing them always
  then held a roomy line at 55 frames of 128, because the gate lets frames go in bunches. It applies only near the rate that lost.
- **Slower growth while the queue rises.** It helped one shallow line, and took the worst sender to 0.42. A path that has overflowed bears half the queue instead.
- **A sender that is not refused needs no rate.** A client under a rate repeats less, so it was never refused. The rate was lifted, the repeats came back,
  and on 24 kbit/s only 33 inputs of 60 kept their ticks. The rate must now be twice the use, and withheld repeats count as demand.
- **The allowance for jitter holds under a rate.** The least of two samples is far above the least of six, so each cut made the next. It is larger there.
