# A card for the lab

**Problem.** Over a veth a player's packet reaches the relay's XDP program in a socket buffer, which the relay's core copies and frees. No card asks that.

| Option | Verdict |
|---|---|
| **Make a frame on the players' core, and redirect it into the server's ring** | Kept. Sockets reach it by a route to a second veth pair, and bots through a tap device |
| No polling threads at either end | The bots would pay for the relay's receiving, and its XDP program would be free |
| A `cpumap` as the card's ring, which could be long and steered | Not built. It has no moderation, so it would wake the relay's core for nearly every packet |
| Credit from the ring's reader, so that nothing is dropped | Not built. It needs a hook on the whole machine's tracepoints |

A veth's ring holds 256 frames, and a frame cannot wait. So the lab reads the kernel's counts every 20 ms, reports them, and gives the checker each interval as an overflow of that relay.
`Card.DeliversOrCounts*` sends 20,000 into a ring that is seldom polled, and accounts for all. Trunks keep to the pairs, where they wait.

## What it gains

[performance.md](../docs/performance.md#the-benchmark) has the runs. The two media ran side by side, on 16 cores each. By the medians, a tick of Tidewater falls from 65.9 to 58.9 µs (12% more matches), and the floor's from 21.6 to 15.9 (35% more).
The prototype had shown 11 to 12 µs, on a busy host. One run of three dropped 79 packets down, and none any up.

**F1461, not traced.** On that machine ENet delivered nothing over `card` in all 12 attempts, while the floor and Tidewater held, and ENet held over `veth`. It is the only contender whose server reads a socket.
On the development machine (Linux 7.3) it delivers 100% at 10 and 20 matches. The other's kernel was not recorded. `Card.DeliversOrCounts*` also reads a socket, so run it there first.

## At the launch's load

`launch-relay.toml` with 0.7.0's relay, on 32 cores, one run each. Cores are from `top`, during five seconds before the kill.

| | Players' end | Servers' end | Shards | Bots | Bots late, p50 and p99 ms | Live | Dropped up |
|---|---|---|---|---|---|---|---|
| `veth` (void: 2.3% stolen) | 10.5 | 4.1 | 7.1 | 0.5 | 6,948; 21,830 | 2,047 | 0 |
| `card`, with threads at the players' end | 13.3 | 4.7 | 10.5 | 0.6 | 6,523; 22,932 | 2,317 | 0 |
| `card`, without (kept for trials) | none | 3.4 | 10.3 | 10.5 | 28; 1,206 | 2,500 | 713,107 |

The 56 threads that polled for the bots every 150 µs starved them altogether. Without those a relay runs the bots' XDP program inside its own sends. What that costs it was not measured by itself. `bench` keeps the threads for
every contender, since ENet's server would otherwise run its players' whole UDP stack.

**The aim of 4 ms at p99 is missed by far.** The machine was full, and 40% of frames were on time. A late thread of bots also releases hundreds of packets into one ring within its 500 µs of moderation, so 1.6% were dropped. Pacing those is next.

## F1460: 0.7.0 loses timely inputs at an overloaded takeover

The last two of those runs had 5 and 383 violations of the window, whose histories were not kept. The same scenario shows it on three cores with one thread a relay, 200 matches, a warm-up of 6 s, 7 s timed and the kill at 3 s.

| Relay | Medium | Violations in each run |
|---|---|---|
| 0.7.0 | Loopback | 13, 0, 6 |
| 0.7.0 | `veth` | 17, 11, 25 |
| 0.7.0 | `card` | 10, 12, 0, 4 |
| With the fixes of F1300 and F1304 | `card` | 0, 0, 0 |
| With later fixes too | `veth`; loopback | 0, 0, 0; 0, 0 |

So it is not the card's doing. In the two histories that I read, the successor was handed the input 121 and 124 ms after its tick was due, no drop was recorded for it, and it called the input 11 and 13 ticks late.
The lab had lapsed in both, which excuses no inherited input. Eight clean runs, against two in ten for 0.7.0, say that it is cured. They do not show by which fix.
