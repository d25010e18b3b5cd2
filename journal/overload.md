# A mesh that is short of CPU

**Problem.** `launch-relay.toml` at 2,500 matches, on a machine a little too small, gave 4,640 unprovoked takeovers, stops of
13 s and 1,360 violations. Small copies were easy to make: squeeze the relays of a 300-match trial onto one core for 6 s, and
nothing was confirmed for all 6. The shared machine was too noisy to compare designs on, so the simulator got a starved shard
whose work takes time in proportion to its traffic (22f4ca5). It collapsed in the same way, in a second, from a seed.

## The violations

Three more runs of that code (946f4f5) on the quiet machine gave 533, 11 and 1, of two kinds. None was of promises 1, 3 or 4.

| Kind | Count | What it was |
|---|---|---|
| No tick confirmed for a second after the kill | 511 | Real: time lost in the collapse. The lab's trunk proxy, below the shards in priority, ran up to 0.7 s late. With the lab on cores of its own and only the relays starved, all 700 matches of a small run did it |
| Delivered in the window, and refused or moved | 34 | The bots' mistake. See below |

The second kind looked like a breach of promise 2: no socket had overflowed, and a bot notes a delivery only after the kernel has
it. My first guesses were a late estimate of when ticks were due, and time stamps taken late. Neither was tested, because stalling
trunks and players' lines gave 36 of them with no starvation at all. A bot noted "delivered" when its client sent to the relay
that it *believed* to lead, and frames of a new epoch can come before the new route. Those inputs went to a standby, and then sat
on a stalled trunk. A client that knows its route to be stale now names no authority, and the same trial gave none. The 18
violations in `burst.toml` were not reproduced.

## Four loops

| Loop | Cure |
|---|---|
| An authority that heard no answers for 150 ms resigned. When every trunk or standby stalls, nobody can be elected meanwhile, so it brought that takeover on itself. It also counted its own stall as their silence | It counts from its first unanswered append. Then it waives its lease and calls, and stays in office |
| A thread 150 ms behind never holds a 150 ms lease, and looks dead between ticks | The lease is three times the longest recent delay, up to what leaves a second for a real death |
| Late frames alarm the clients, which doubled their datagrams and put 64 inputs in each. Standbys passed all that on: each sent three times the authority's own trunk bytes. A load that had fitted no longer did | Clients ease off for a busy authority and in a silence. Strained standbys ration what they pass on |
| A lower frame rate does nothing for the cost of reading. The socket filled, and lost or delayed the trunks with the rest | Ticks and reading share the thread equally. A swamped shard has the kernel drop some of its players' datagrams |

A takeover of 380 matches with all relays on one core, real processes, one run each: the longest gap was 7.1 s with the leases
and the rationing, 6.0 s with thinning too, and 0.31 s once the clients eased off. I had expected the leases to be most of the cure.

In the simulator, 24 matches pinned to one relay and all five relays starved for 6 s (takeovers; longest gap; inputs on their tick
each second, of 60):

| | Before (22f4ca5) | After (4106371) |
|---|---|---|
| 1.5 times the work that fits | 0; 76 ms; 59.5 | 0; 71 ms; 59.5 |
| 2.3 times | 22; 3,539 ms; 46 | 0; 194 ms; 59 |
| 3.3 times | 43; 3,855 ms; 25 | 0; 807 ms; 52 |
| 5 times | 44; 6,091 ms; 8 | 15; 1,558 ms; 55 |
| 1.5 times, and 30 ms of waiting for a core each turn | 33; 5,875 ms; 29 | 0; 816 ms; 56 |
| 3.3 times, and the leader is killed (24 are due) | 55; 3,547 ms; 22 | 24; 1,026 ms; 55 |

At 2,500 matches on the quiet machine, three runs each: 860 to 3,146 unprovoked takeovers before, and none and no violation
after (846b937). The bots had become cheaper and the proxy's priority had been raised in between, so that is not the relay's gain
alone. The machine is still too small: 85 to 91% of frames were on time.

## Options that lost

| Option | Why |
|---|---|
| In doubt, just stop sending and let the lease run out | No new safety rule, but a deaf authority was replaced in 346 ms instead of under 210. Hence the waiver, which Spin checks with three wrong variants |
| Ticks get 3 ms a turn until they are 100 ms late (ca29f49), or 30 ms late | At 2.3 times the load, 13 takeovers at the onset with 100. With 30 none, but a gap of 433 ms against 334 for equal shares |
| Thinning from 50 ms behind (3737dc9), or 35 | Over 40 seeds of a takeover by starved heirs, the longest gap was 1,711 and 1,381 ms, against 966 from 20 ms. The last two also thinned faster, and had the next row's cure |
| A winner's first lease is the usual one | It had run out before the first answer was read. Sizing it by how long the votes took moved that median from 784 to 655 ms |
| A lagging standby stands as soon as any other | No difference in the simulator, so I kept its patience for hosts that stall whole |
| A second socket for trunks (not built) | An input passed on by a standby could then be read before its own earlier, direct arrival, and be judged late |
| Dropping datagrams in the shard (not built) | They would have arrived, so promise 2 would cover them. And the read is most of the cost |

Admission was not changed. It already counts waiting for a core as load, and these matches were pinned, which overrides it.

Standbys at first rationed only inputs. Seed 30073724 had a player join a starved authority through four standbys and two interfaces, ten
times a second on each, and wait over 5 s to play. Rationing joins as copies of inputs are cured the seed as gcc builds it,
but not the slightly different run that clang makes of it. Rationing probes too, and by player instead of by link, only swapped which
build failed, and was taken out.

The cause lay elsewhere. The authority answered its players over a second late for four seconds, beside four idle standbys, and nothing moved
the match. The control plane sheds after 3 s of overload, and never saw any: a load report that covers over 300 ms was put down to a pause
and ignored, and every turn was that long. Two long periods in a row now count. That is still too slow for this seed, so an authority
that stays 250 ms behind its clock for a second hands off by itself, to a standby whose relay is not pressed. My first version asked for a
standby that was caught up, and so never fired: to an authority that reads their answers late, none is.

## Two seats

The audit's seed 5003 once stopped 21 matches for 2.3 to 3.2 s, with one of three sites drained and stalls of up to 0.55 s on the
machine. Two seats need each other for every step, and an election is six steps that start again at each stall. In the simulator,
two seats that each stall again and again for up to 0.55 s (200 seeds) stopped for 1.9 s at the median and 2.9 s at p90, through
479 takeovers. Now it is 0.8 and 1.1 s, with none. That is the likely cause and no more: the seed itself, run again on one core,
met no stall on either version.

## A bad link

Longer leases made one thing worse: an authority on a link that loses a third of its datagrams now held its lease with ease. Every
append earns one answer, so it counts them. If its links to a majority stay bad, none is good, and neither it nor those relays are
busy, it hands off. Standbys need not report on each other, as I had thought. Three poor spells are needed, because one stall
spoils two, and so this takes over a second.

An authority that is *deposed* on such a link has the longest log, and stood again after 50 ms. In seed 30275186 (40% loss and 300 ms more)
it spoiled two elections, won the third and limped, and a player waited over 5 s. I first blamed votes that came after their round had
ended, and counted them. It then only won sooner. Now one that learns of a later epoch stays out for 2 s, or until it hears its successor:
a majority has just held a pre-vote without it.

## What the simulator holds to a second

I took the excuses out and ran some 230,000 seeds, in three sweeps with fixes between. What still missed the second:
a relay's link with over 20% loss or some 90 ms of delay and jitter; two of five seats going deaf together;
and trunks that lose over 3% in bursts (3 cases). The limits in `docs/verification.md` were drawn after seeing those. Two more
were authorities mute toward their players, after I had made clients slower to change paths; I took most of that back.

Seed 230499 (b5e2c63) reported a breach of promise 1 from the diaries, which the exact wiretap did not see. With another seed
for the 32-bit hash of views it passes: one of the checker's guesses had collided.

## At launch load

At 4d83d6a `launch-relay.toml` and `burst.toml` each held in three runs of three on a quiet 32-core Xeon, and neither held on a Zen 3
(`docs/performance.md`). One earlier run of each on the Xeon, beside a simulator sweep on 14 cores, shows what starvation now costs.
The bots ran 1.4 and 2.7 s late at p99, and 97.9 and 97.4% of frames were on time. The longest gap was 2.6 s. There was no
violation and no unprovoked takeover.

## Admitting more than runs on time

On AF_XDP a one-thread relay refused nothing at 490 matches while 92% of its frames were on time. All figures below are from twelve
cores or fewer of a Zen 5 whose other twenty were compiling and simulating. A match cost up to twice what it does on the quiet machine, and one
core's speed changed by a third within a second. Shards logged each load report beside their scheduler statistics and their core's idle time.

**The guess was right.** At 390 matches a shard reported 40% and ran for 32%, on a core that was 58% busy. It counted the receiving
thread only where that kept it waiting. With the core's idle time read from `/proc/stat`, reports are within 3 points of the core at full load.

| Other ways to see it, none built | Why not |
|---|---|
| Take the core's whole busy time | A batch job on that core, which the shard displaces at will, would close the relay. So others' user time counts as spare, and the rest is capped at the shard's own time |
| Assume that the sleep is disturbed as much as the work | From the same logs, 51% for that 58% |
| Sum the gaps between arrival stamps | It cannot tell a busy core from a card without moderation |
| Compare unpinned threads with all the cores that they may use | A relay with more threads than cores would look busy when empty |

**It was not the whole cause.** With the true figure, 53 to 98% of frames were on time in three runs of four. These are the late
frames in the 100 ms before each report, while no match was slowed:

| Reported load | 60 to 70% | 70 to 75% | 75 to 80% | 80 to 85% | 85 to 90% |
|---|---|---|---|---|---|
| AF_XDP | 0.06% | 0.03% | 1.7% | 10% | 51% |
| Sockets | 0.16% | 0% | 0.05% | 2.3% | 0.2% |

AF_XDP without zero-copy has a cliff. A shard that is a beat behind cannot let frames wait for arriving packets, so the share that leaves
by [exchange](frames-by-exchange.md) falls from about 55% to between 7 and 15%, and the shard gets dearer just when it is behind. Letting late frames
wait too might soften that. It was not tried, because it spends the margin that rides out a stall.

So 85% was too much for a relay with little in reserve. And admission acted in the lulls: one relay went from 430 matches to 471 between
two spells in which nearly every frame was late. A relay now stops at 70%, or at 80% for the dearest that its matches have lately been.
A fixed 60% would have been safer on this host, and would waste a steady one. Closing on late frames would let one stall refuse matches.

| Frames on time, worst relay, four runs each in turn | Before | After |
|---|---|---|
| veth, 490 matches a relay asked for | 42, 25, 34, 51% | 97, 70, 84, 97% |
| Loopback, 260 asked for | 68, over 99.9, 96, 93% | Over 99.9 in three, and 95% |
| veth again, with the next section's change, as loopback had | 56, 70, 59, 52% | 92, 89, 87, 96% |

Over veth that is still short of 99.9%. Where I read the logs, a core had slowed by a third after its matches were admitted, and the bots filled
most of the other nine. It has not been run on a quiet machine. `burst.toml` at a quarter of its size, on
one thread a relay, refused nothing and had 0.7 ms of regret at p99, before and after.

## Slowing made its own late frames

`launch-relay.toml` had missed in one run of three, with 99.64% of frames on time. In a copy with 535 matches on three threads, the shards
sat at 81% busy with a few matches slowed, for many seconds. They began to slow at 90%, where no frame was yet late on sockets, and stopped only when their
demand was under 81%. Each skipped tick is a late frame.

Now a shard that has no late frame slows nothing below 98%, and slowing ends at a demand of 90%. To cancel the host's drift, one
build changed between the two rules every two seconds:

| Late frames | Old rule | New rule |
|---|---|---|
| That copy, two runs | 12.6%, 5.9% | 4.9%, 2.5% |
| veth, 330 matches a relay, four runs together | 3.5% | 4.3% |

On AF_XDP the cliff comes first, and there is no gain. `overload.toml` gave 53% on time, and 100% for calm matches, under both.
That this was what spoiled the full-size run is a guess: that run needs the whole machine, and was not repeated.
