# Holding a full house

**Problem.** Four relays with a core each are asked for more than fits, and the busiest is killed. Release 0.3.0 kept every promise then, but
only 96 to 99.6% of frames were on time, and a lower limit hardly helped ([admission](admission.md)). One late frame in a thousand is
about 80 for a relay of Crates in such a run, and 200 for one of Skyline Brawl.

## What made each frame late

A throwaway build logged every turn, sleep, tick, pack and takeover, with the thread's CPU time, and `perf` logged who else ran on the core.

| Cause | How it showed | Cure |
|---|---|---|
| The relay's other threads | Off the core for 3 to 5 ms at a time, each worth 20 to 90 frames. The API's thread, answering a backend that was being refused, ran for over 1 ms 47 times in 20 s on four relays | Shards run in real time |
| Faulting in huge pages | 1 to 6 ms each, on the same core, in a loop that the kernel did not preempt | A larger stock, topped up with small pages once the shard is busy |
| The rush of a takeover, and of regrouping 0.4 s later | The thread was full for 100 to 200 ms, twice, and served everything in order of arrival. So matches that had no seat on the dead relay were late too | Troubled matches yield. Taking office and packing wait for spare time |
| Catching up after a stall | At 70% busy, every frame was late for three times as long as the stall | A late frame waits, and its next tick's may serve for both |
| The governor | It slowed two thirds of all frames for 0.2 to 0.5 s, mostly after the rush had ended | It waits for 0.5 s of overload, or 1.5 s while seats are being replaced |
| The host | A core ran at half its speed for 0.2 to 5 s, with no thread of ours to blame | None but a margin |

I had expected snapshots to be most of it. They were under a fifth of even the worst 25 ms, and 2% of that second.

## Real time

All of these had the other cures (f644d26). They ran three at a time on a quiet 32-core Zen 5, with the log on. Each figure is one run's frames on time.

| Limit | Ordinary thread: Crates; Skyline Brawl | `SCHED_FIFO` |
|---|---|---|
| 64% | ; 99.78 | |
| 72% | 99.33, 99.45; 99.41, 99.85 | 100.00; 99.99 |
| 72%, 16 beats a tick | 99.56; 97.47 | |
| 80% | 89.79; 99.44 | 99.97; 99.99 |
| 80%, 16 beats a tick | 98.21; 99.74 | 99.98; 99.98 |

So no limit held without it. Twice the beats took a frame's p99 from 1.8 to 1.1 ms and held no more runs, so there are still eight.

Real time had been [turned down](relay-threads.md) because a hung game would starve its watchdog, and an overloaded shard its control thread. Now the
watchdog runs one step higher. A shard rests for a sixteenth of its time in pauses of 250 µs, which also serves the kernel's workers. Several
shards on one core could use up each other's rests, so each also steps back when the control thread has gone 150 ms without a turn.

At first only a shard that was confined to one core did this. A quarter of `launch-relay.toml`, unpinned on 11 cores of a busy machine, had 94.9 and
97.1% on time without, and 99.99 and 97.4% with, so now all do. The lab's trunk proxy was raised with them. A game that hung in every match, on relays confined to a core each,
had its 18 calls ended and no relay taken for down.

AF_XDP shards are left out, though on real machines `SCHED_FIFO` took such a run from 98.4 to 99.94%. The kernel's thread that receives for one may be an
ordinary thread on the same core, and needs a third of it. In a takeover's rush it would get a sixteenth, and the trunks would fall silent. That is reasoned,
not measured. Raising that thread too would be the next thing to try.

I did not build the opposite, an idle policy for the other threads. On a crowded machine the API would not answer.

## The limit

One run held at 80% for each game, so I took 80% (15b560b). More runs, at the same limits for both games, said otherwise:

| Limit | Crates: matches a core, on time | Skyline Brawl |
|---|---|---|
| 80% | 52.8, 90.5%; 51.8, 88.7%; on six sites 53.8, 94.1% | 109.4, 99.86%; on six sites 108.8, 100.00% |
| 80%, other sizes of Crates | 65.7, 38.7 and 31.0; 99.99% or more | |
| 86% | 55.0, 89.0% | 114.3, 99.73%; 118.8, 99.87%; 110.7, 99.82% |
| 92% | | 127.2, 98.6%; 119.9, 98.4% |

Booked to 80%, Brawl's survivors ran at 69 to 73%, and Crates' at up to 87%. My explanation, untested, is that packets get cheaper as a thread fills,
while a game gets dearer. So I booked light matches to 78% and heavy ones to 72% (8797b83), and ran three seeds of each load without the log. In turn with them,
0.2.1 gave 57.8 to 59.4 matches of Crates a busy core with nothing failing, and 189 to 192 of Brawl.

| Asked | Crates: a core; on time | Skyline Brawl |
|---|---|---|
| Half of what fits | 22.5; 100.00 in all three | 53.0; 99.99, 100.00, 99.99 |
| What fits | 44.2 to 44.8; 100.00, 99.96, 100.00 | 101.8 to 105.3; 99.99, 99.90, **99.88** |
| Twice | 45.8 to 47.8; 99.96, **99.41**, **99.83** | 104.5 to 111.8; **99.896**, 99.97, 99.92 |
| Four times | 48.2 to 49.5; **97.74**, **97.26**, **99.64** | 106.2 to 108.8; 99.99, 99.99, 100.00 |

Two other sizes of Crates held once each when over-asked (62.5 and 30.0 a core, where `game check` said 69 and 31), and so did six sites (51.0).
The harder a mesh is asked, the more it takes in each lull of the cost. Holding comes before the figure, so the limits are now 74% and 66%, which
should admit about 101 and 44 a core. That is 0.53 and 0.75 of 0.2.1's figures, where the goals were 0.65 and 0.9. These last limits have not
been run on a quiet machine, and two games at once only in the mock mesh.

On a virtual machine whose other cores were compiling and simulating, those limits admitted 87 to 117 and 35 to 41 a core, and one run in nine held. The
rest had 79 to 99.8% on time. In the one that I logged, the same matches cost one relay 1.6 times as much from one spell to the next. No limit that is
worth having covers that.

## A fault that this made

At first a match had one place in the queue for spare time, and a frame that was passed over took it. On a thread that stayed full, no snapshot
was ever made, and 19 matches of 19 stayed short of a seat in the simulator. Frames and other work now have a place each.

## A lopsided site

`burst.toml` had 100.000% of frames on time, and 518 of its 2,200 matches were refused. At that run's 144 matches a busy core they need 15 cores, and the
sites around London have 12 threads. No rule can both admit them and hold through London's loss. The allowance for such a site stays at 98%: without
it more would be refused, and with more of it the matches could not all be played.

## Two waits

Two tests of admission had been eased from 1 s to 1.5 s. The tests were right. Doubt about new matches faded exponentially, so a request that all but
fitted waited for the last of it, 1,135 ms in one test. Doubt now ends 800 ms after the last founding, and both are back at 1 s.

## Why over-asked runs still missed

Each relay's costs were logged three times a second, on a Zen 5 whose other cores were compiling and simulating. There were two faults of admission's.

- **The peak was forgotten when it was needed.** A cost's peak was kept only above 45% busy, which is just where a full house of Skyline Brawl stands before the kill. A lull
  took the relays below it, the cost fell from 0.0040 to 0.0030 of a thread, and the mesh took an eighth more. A peak now fades at any load.
- **Crates passed for light.** On a fast core it cost 0.0050 to 0.0065, so it was booked to 71 to 74%. And a mesh that is asked hard fills in 2 s, on matches that were
  15 to 40% dearer 12 s later in three runs of four. A game whose standbys' replay is worth shedding is now heavy on any machine. A thread books heavy matches to 56% at first,
  and to 66% over the next half minute.

I first told heavy from light by the share of packets in the cost. That was 35% for Brawl and 48% for Crates, the wrong way round. Probably a cheap game's turns fill the outlet and so include its sending.

| Asked for 2 to 5 times what fits; each figure is a run | Matches a core; frames on time |
|---|---|
| Crates, before (the last with the peak mended) | 75.0, 51.8, 56.5, 62.0; 100.00, 99.99, 99.98, **93.65** |
| Crates, after | 49.5, 50.2, 47.0, 50.2; 100.00, 99.99, 100.00, 99.99 |
| Skyline Brawl, before (the first asked for 1.4 times) | 155.8, 134.0, 137.0; 99.98, **99.88**, **93.41** |
| Skyline Brawl, after | 124.0, 135.0, 122.1, 124.8, 110.3, 137.2, 139.0; **99.37**, 99.96, 100.00, 100.00, 99.99, **99.00**, **98.87** |

The runs were not in turn, and the host's speed drifted by a third, so the matches are only a rough guide. Brawl's three misses each had a core that went to 88 to 95% busy with the same matches, twice before
any kill. A thread keeps time up to about 90%, so the limit of 74% covers a host that slows by a fifth and no more.

Slowing makes such a spell worse. At about 90% busy one relay had 2% of its frames late, began to slow its matches, and then had 30% late for 3 s, since it slows them down to 81%. That was not changed.
