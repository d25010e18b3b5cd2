# F1471: the first second of a slow machine

Fixed for one slow machine, and open where two of a match's three seats turn slow at once.

**The problem.** When a machine's link filled, the first wait was 1.1 to 1.8 s on real relays. [The verdict](F632-one-verdict-on-a-slow-machine.md) took 3 s, and could not help. Stolen time alone kept nobody waiting.

**How it was traced.** `AFullCell` is five machines with 60 matches, each machine with a relay and an entry relay behind one line. One is cut to 45% of its datagrams behind a queue of 250 ms, and loses 40% of its time.
It showed the real waits at once. Earlier stories had two matches to a relay and a line for each process, and hid every cause below.

## Wrong guesses

- **That repeated inputs keep the link full.** Within 0.75 s the players' datagrams to that machine fell from 2,156 a second to 548. In all it was offered 0.55 of what it had in health.
  But it could carry 0.45, and a queue that drops at its tail stays full at any excess. What did not fall was the trunks' nearly empty flushes, and the control plane's probes rose by up to four fifths. So no bound on repeats was built.
- **That the standbys must decide.** The authority knew in time. It was held back.

## Causes, in the order in which they were mended

Each row adds to those above. The figures are of eight simulated seeds.

| Change | Longest wait, ms | Mean at the slow authority, ms |
|---|---|---|
| None | 1,310 to 1,762 | 767 |
| No ration on leaving. `Exodus` let five go a second whenever the queue seemed drained. Heirs keep a reserve for a whole site anyway | 824 to 1,336 | 631 |
| A lagging thread may blame its line. One stall of 131 ms had forbidden that for 2 s | The same: the ration had kept them there to meet it | 631 |
| A queue of 250 ms on every trunk is reason enough | 567 to 1,071 | 480 |
| A trunk rests for an eighth of its queue, up to 32 ms | 519 to 800 | 450 |

Two more came from the worst seeds and from real relays:

- **Stalls hid the queue.** A delay was put down to the threads up to twice their longest stall. But a round trip leaves their time out, so one that shows a queue now counts. The worst of 12 seeds went from 1,037 to 910 ms.
- **Stale inputs drew the frames back.** Real heirs served at 0.58 s, and players still waited 1.1 s. Inputs that had queued at the slow entry relay came last, marked as primary, so the heir sent its frames that way.
  A trunk whose queue is longer than the rewind window now counts as closed while another way is heard. With the link at 36%, the worst of 12 seeds went from 1,090 to 791 ms. This needs nothing of clients.

## Two slow seats of three

Waits were 7 s, with matches handed to the slow machines and taken over by them. Three causes were mended:

| Cause | Now |
|---|---|
| A sound authority saw both trunks poor, and blamed its own line | It asks the thread's other trunks too |
| The queue crept into the distance, which cut support to 330 ms, under the round trip of 500. No lease could arrive | Support leaves room for an election at the least round trip, so it stays near 600 ms |
| Probes were repeated every 50 ms, though their echoes were only late | They wait for two thirds of the usual lateness. The gain by itself was within the noise |

Waits are now 2.2 to 3.6 s in the simulator, and no match moves over twice. **Left:** the fixed traffic of a small cell keeps both queues near full, and a lease that has crossed 500 ms has almost nothing left.
A third of what those links carry is the control plane's, which takes the slow relays for down once and checks them again. A third is players who try each way in by turns.

## What failed

- **Leaving whenever a record had waited 250 ms on a poor line.** With every link cut by a third, matches were handed round before heirs had said that they were full too.
- **Leaving a queue even if pinned.** With every link at a third, pinned matches moved for nothing, and waited 3.3 s.
- **Resting only once either end had found a limit.** A steady queue is soon put down to the route, so the rests ended. Two slow seats waited 2.9 to 4.7 s.
- **Resting for a quarter of the queue, up to 48 ms.** No better on four seeds.
- **An entry relay that stops offering itself while it is flooded.** It added nothing to closing the trunk.
- **Keeping a deaf client's pace up (F1400).** Its uplink's controller backs off to probes 110, 150 and 183 ms apart, and the budget of copies is the lesser cause.
  [Sending every 100 ms for the first second](tried/F1400-uplink-keeps-its-pace.patch) lost no input. But after a blackout a thin line was still behind on 7 seeds of 9, and one resumption took 1,029 ms. F1400 stays open, and has a test now.

## Cost

A route that grows by 100 ms has its trunk rest for 12 ms, until it is believed in 30 to 60 s. Fewer pulses then cross, so a longer route is believed after a time, and no longer after a count of echoes.
A queue of under 96 ms [changes nothing](tried-again-log.md).

## On real relays

`gray-machine`, on four cores of a shared machine. Each figure is one run, and every other term held.

| Case | First wait, ms (limit 999) |
|---|---|
| Network, before | **1,769** |
| Network, all but the closed trunk | **1,116** |
| Network, now | 679, and 778 on another seed |
| Only a narrow link, all but the closed trunk | 723 |
| Wires | 567 |

Two slow among eight did not set up on so few cores. On wires the slow machine's own players waited up to 9.9 s, where earlier runs had 7.5. Whether the rests or the closed trunk cause that is not known (F1610).
`narrow-links` with a dip, at half its size, held once. Once its busiest relay later sent 1.214 times its steady traffic, where 1.2 is allowed (F1611). No relay was ailing in the run that held, and the other's logs were not kept.

`Exodus`, and the excuses for a thread that stalls or lags, came back after a region moved thousands of matches without them: see [the second try](tried-again-slow-machines.md).
