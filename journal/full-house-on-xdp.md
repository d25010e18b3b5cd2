# A full house on AF_XDP

**Problem.** Four relays with a core each are asked for more than fits, and the busiest is killed ([full-house.md](full-house.md)). On AF_XDP, release 0.5.0 admitted twice as
many matches as on sockets, and had 75 to 89% of its frames on time.

**Where a core goes**, by `perf`, at 156 matches a core:

| | Share of a relay's time |
|---|---|
| The shard | 62% |
| Of that, `sendto` on the AF_XDP socket | 8% |
| Of that, our own code for rings, headers, checksums and routes | 2% |
| The veth's thread that receives for it | 23% |
| The games' process | 9% |

A fifth or so of the veth's thread is the XDP program and its ring. Most of the rest copies and frees the bots' buffers, which a card would not. So the I/O path was not tuned.
The fault was that admission did not see that thread. Only shards pinned with `cpus` read their core's idle time, and these were confined from outside, as in a container.

## Changes

1. **Meter.** Unpinned shards on AF_XDP share the idle time of the cores that they may use.
2. **Real time** for shards on AF_XDP too. The lab's polling threads stand in for interrupts, and now have their priority, above the shards.
3. **Bots** take their frames by XDP on their end of the veth. UDP's receive path had been a fifth of the lab's time. They still send through the kernel, since AF_XDP would go round the queue that holds packets while the veth's ring of 256 is full.

Three runs each, in turn with 0.5.0, two at a time on halves of an idle 32-core EPYC machine. Each figure is matches a core, and frames on time. Bold runs missed the service level.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.5.0, sockets | 91, 99.98% | 91, 99.91% | **110, 99.73%** |
| 0.5.0, AF_XDP | **223, 81.9%** | **238, 80.6%** | **254, 58.5%**, 245 violations |
| This build, sockets | 75, 99.96% | 82, 99.99% | **77, 99.05%** |
| AF_XDP with none of the three | **150, 98.92%** | **162, 97.60%** | **150, 98.49%** |
| Meter and bots | **107, 99.81%** | 124, 99.96% | 100, 99.92% |
| Real time and bots | **140, 99.64%** | **150, 99.69%** | **133, 96.83%** |
| All three (kept) | **118, 99.71%** | **123, 99.85%** | **115, 99.09%** |
| Meter, and real time above ordinary polling threads | **117, 99.99%**, a violation | **124, 99.79%**, a violation | 121, 100.00% |

- **The goal is missed**: 1.3 times 0.5.0's sockets, where it was 3, and no run of the kept variant reached 99.9%.
- The meter is most of the gain in lateness. Real time admits about a tenth more and was no better on time here. It stays because it was on [real machines](full-house.md#real-time).
- This build was the first with games in child processes, and was dearer on either back end: 125 to 140 matches a busy core on sockets against 157 to 168, and 187 to 268 on AF_XDP, at lower loads, against 320 to 360. That was not taken apart.
- The last row is a hazard. A shard that outranks its receiving thread delays the stamps of arrival, which costs inputs their ticks: see [F343](F343-a-shard-starves-its-receiver.md).
- With the third change, bots on eight cores were 3.8 to 4.9 ms late at p99, against 6.0 to 8.8. On four busy cores it was 88 against 214, in one run each.
