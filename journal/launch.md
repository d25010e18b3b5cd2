# Running the launch

The target is 120,000 matches in 2,048 cores, bots included, which is 470 on each 8-core machine. All machines were virtual Zen 5 EPYCs on shared
hosts, joined by a user-space tunnel that carries about 100,000 datagrams a second for a machine. Every row is one run. The runs of earlier releases are in
[scale-runs.md](scale-runs.md), and those with cells in [fleet-one-command.md](fleet-one-command.md).

## Making 470 matches fit on a machine

| Step | Machines, matches on each | Outcome |
|---|---|---|
| 0.3.0 on sockets | 16, asked for 470 | 290 admitted. The one-thread entry relay saturated when its neighbour was paused, and stalls reached 12.7 s |
| Two entry threads | 16, 230 | Held but for frames: `own_late_pct` 0.55 |
| Shards in real time (`SCHED_FIFO`) | 8, 300, no fault | The whole service level held, with 2.6 cores idle |
| The same | 8, 470, no fault | It needed about 8.3 cores. Bots were 330 ms late at p99 |
| AF_XDP for the relay over a veth, bots on sockets in a namespace | 8, 400, no fault | The relay fell from 2.0 cores to 1.1, but receiving moved to starved kernel threads: 166 false takeovers. Not kept |
| [Wires](cheap-bots.md): AF_XDP at both ends | 16, 470 | 3 cores idle, and a collapse for another reason (2, below) |
| With that mended, at ordinary priority | 16, 470 | Gaps up to 245 ms, `own_late_pct` 0.44, longest stall 485 ms |
| The same, in real time | 16, 470 | 99.94% on time, `own_late_pct` 0.018, and one stall of 1,355 ms |

Half of a machine went on the kernel carrying players' datagrams over loopback, which I had first put down to the bots' own code. A real-time
thread that is saturated starves the kernel's per-core workers, and the tunnel with them. Keeping shards off the two cores that take its interrupts cut
the longest takeover gap among 48 machines from 1,942 ms to 438.

## What real machines found

None of these had shown in the simulator or on one machine.

1. **Matches circled for good**, three epochs a second. An authority whose players all came by a detour handed off to any heir, which then saw
   the same. Now a match moves only to the relay by which its players come. The story had 36 handoffs in 10 s before, and none after.
2. **Probes filled the wrong link.** Players were on wires and trunks on the tunnel. A probe padded the trunks by twice the *players'* traffic, and the relay took
   the tunnel's limit for its own and shed matches, each of which then crossed the tunnel. There were 21,178 handoffs in 70 s and stalls of 56 s. Any private backbone that is
   smaller than the public link would do the same. A relay now sees from its interfaces that the two are apart. I first ignored the trunks altogether then,
   which left a full backbone invisible to handoffs and admission. It now has a watch of its own, which thins nothing.
3. **The control plane kept a collapse going.** The first try at 253 machines started late, and so asked for its 121,000 matches in 10 s. The tunnels filled, and stayed full:
   a relay sent 45,000 control datagrams a second, more than its shards did, and two results of 287 due were saved on the machine that I watched. I stopped it after 80 s. Every match that had lost touch
   asked its five homes five times a second, by detours too. The rule that trouble must cost less than health had been applied to shards only. Repeats now come out of a budget, and a first search is
   always free. In the mock mesh that took 2.2 MB a second to under 0.25.
4. **A failure multiplied the trunks.** A thread sends each peer a datagram on every beat, so its cost goes by peers and not by bytes. After a failure placement
   ignored partners for the sake of evenness, and where seven sites are equally near a thread came to have forty peers.

| 48 machines in one region, a site of six killed | Datagrams a second each way, after | False takeovers | Longest stall |
|---|---|---|---|
| Before (ten machines reported) | 65,000 | 3,680 | 42 s, and it never recovered |
| Partners kept, and flushes paced to 10,000 datagrams a thread | 43,000 | 9 | 6.0 s |
| And shards off the tunnel's cores | 39,000 | 5 | 2.8 s |

The two changes of the middle row went in together, so there is no figure for each. The stalls that remain come with drops at the tunnel, on the few machines that took
twice their share of standbys. Placement balances CPU, and knows nothing of a limit on datagrams until a queue shows it.

## Two hundred and fifty-two machines

With those four mended (d0e638a), 121,000 matches were asked for over 26 s. 115,000 were live as the tunnels filled, and I stopped the run after 90 s. With the whole fleet busy
the hosts took a fifth to a third of a core from a median machine, and up to 2.4. A second run, of 81,000, was calm for 100 s. One region had meanwhile crept from 29,000 datagrams a second to 43,000 as
its threads gained peers. Then it tipped, its standbys fled to the nearest region, and that tipped too. All eight had within 20 s.

In the collapse every relay sent 50,000 a second, which is just what the pacing allowed. So I had set that limit at the network's own. A lower fixed limit would cost roomy
networks their latency, so it falls to a third only while a thread has over twelve peers and an eighth of them show a queue or a loss. The watch on the backbone had not helped: it
asks what three quarters of the trunks have in common, and flagged at most four relays.

| 48 machines asked for 560 matches each | Datagrams a second each way | Drops at the tunnels | Handoffs | Late ticks |
|---|---|---|---|---|
| Before | 47,000 | 557,000 | 5,350 | 2.6 to 4.7% |
| After (69c5c8f) | 26,000 | 0 | 1,050 | 1.7 to 1.9% |

These are sums over 40 s of one run each, from the machines' counters. The first run's load arrived faster, since it started late. What the slower flushes cost in waits for verdicts was not measured.
No machine time was left to try 252 again. Standbys still herd: one relay had 3,800 even then.

## Sixty-four machines

With 48 sites in eight regions, 10 to 320 ms apart, 0.1% loss and 0.2% reordering, 380 matches each and seven machines at the busiest site (3b11052): 24,600 matches, 49 refusals, no violation
and no false takeover. Killing that site put its matches on the region's other eleven machines. Takeover gaps were at most 341 ms, but one relay, emptied by an earlier pause, drew 3,700 standbys and filled its
tunnel, so stalls of up to 3.7 s followed.

## The matches once reported lost

A rehearsal put 992 relays on 16 machines, which had no idle time left. It reported 271 saved results as unreadable. Each was on four disks or more: my launcher had stopped the relays while
late parts were still reading. The run of 0.2.1 that reported 7 lost also had parts that were late, so that may have been the same. Two more matches each lost two seats at once to the rehearsal's own faults.
A quarter of the control plane's time went on adding up each site's cover on every beat, which is now done once for each view.

## Judging a fleet by its launcher's faults

A part measures a match as it ends, and knows no faults. I considered sending the faults to every part as they happen, which needs a channel
to each machine. I also considered keeping every player's figure by time and by seats, which I reckoned at megabytes a part. Instead a part keeps only
changes of epoch, and ticks and frames by relay and quarter second. Players' figures leave nothing out, which is stricter.

## A line that many threads share

A relay's line is crossed by every bot thread and by the trunk proxy, each with timestamps a little out of order. Queueing by those would count a
late thread's lateness as backlog, and drop for it. So the line goes by the present, and its whole state is one atomic time, at which it will be
empty. A lock was ruled out because bots may run in the idle scheduling class.

## Telling a stall from a late relay

Late frames once followed their machine's stalls with a correlation of 0.996. `own_late_pct` makes that a figure. It is lenient in one way: a stall on any
core excuses a tick, since unpinned threads move. The direct run of [entries.md](entries.md) whose worst relay was late for 0.16% of its
ticks had 0.09% of its own over the mesh.

## One machine at launch load, again

`launch-relay.toml` had had 42.5% of its frames on time and `burst.toml` 641 refusals, and I suspected real-time shards, false link limits and cold admission. With its load
logged on a Zen 5, the leader that I read at full size kept its precedence, slowed no match and found no limit to its link. Each row is one run, beside other work on the machine's remaining cores.

| `launch-relay.toml` | Cores | Leader busy | On time | Gap, p99 | Bots late, p99 | Held |
|---|---|---|---|---|---|---|
| 714 matches on 4 threads | 9 | 55% | 99.87% | 193 ms | 20 ms | No: one half second |
| Whole | 22 | 70% | 99.97% | 282 ms | 568 ms | No: players' figures, since the bots had too few cores |
| 1,786 on 10 threads, which is the whole scenario's share of 32 cores | 22 | 69% | 99.998% | 207 ms | 69 ms | Yes |
| 280 on one thread, as if the machine were 1.57 times slower | 4 | 84%, slowing | 36.6% | 222 ms | 36 ms | No |

So the machine's speed is enough to explain that figure, though the run itself could not be repeated. The matches are pinned, and once a thread cannot carry its 179, each tenth of its time that it must
give up costs about a fifth of the frames. The gap was longest where the bots were short of cores.

| `burst.toml` | Matches a busy core | Refused | Regret with room, p99 | Starts, p99 |
|---|---|---|---|---|
| Whole, on 22 cores, before | 209 | 0 | **13.9 ms** | 8.0 s |
| Whole, on 22 cores, after | 207 | 0 | Held | 6.6 s |
| 1,200 matches on 12 threads, which is 9% more for each, in a fast and in a slow spell | 208, 175 | 0, **113** | Held | 5.9, 6.9 s |

Regret came from the books. A burst's matches get cheaper as they come, so Frankfurt was booked at 50% and spilled while it was 47% busy. A relay now spills its own players by what it measures, at 53%.
Letting such requests skip the wait for doubt as well overbooked a cold mesh by 3% in the mock, and was taken out. The refusals are the [rule for a lopsided site](full-house.md#a-lopsided-site),
and begin below about 180 matches a busy core.

Two tests of the reserve sit within their own noise. With that mark at 52 or at 54%, one or the other failed. Over ten seeds of four sites of two relays, the busiest survivor passed the tests' 77% in 3 runs of 40 before these
changes, at most 81%, and in 1 and 5 of 40 with those two marks, at most 78%.

`overload.toml` has 57.6% on time, and 99.97% for its calm matches. It pins more replay on one thread than a core can do, so it cannot hold.

## Beside 0.2.1

24 machines of 2 cores played 288 matches for ten minutes, beside as many on release 0.2.1. Neither had a takeover. The worst relay had 99.4% of its frames on time, against 97.1%.

## A thousand relays

At 2975cc7, 1,000 relays ran on 500 one-core machines, which were nearly saturated. A site of 21 was killed and 30 disks were emptied. Only 961 parts reported. One of their 3,611 saved
results was not read back, and the logs were not kept. A search in the mock mesh later found two ways to get that: a saved result could be answered `presumed_lost`, and a home could lack one for
300 s. Both are mended, but neither is known to have been the cause. The run has not been repeated, and nor have the 252 machines, for want of machine time.

## The closing runs before cells

Each machine was a virtual Zen 5 EPYC with 8 cores, on a shared host, whose tunnel to the others carried about 100,000 datagrams a second. It ran a real-time relay of three or four threads,
an entry relay and its bots, on wires. Matches were Skyline Brawl with ten players, a fifth of them led from another machine. Each row is one run of a build without cells.

| Machines | Sites | Live matches | Matches per relay core | `own_late_pct` | Faults, and the longest takeover gap | Longest stall |
|---|---|---|---|---|---|---|
| 4 | 4 | 1,880 | 334 | 0.04 | None | |
| 16 | 8 | 7,520 | 321 | 0.18 | A pause, a crash and a kill: 236 ms | 1.1 s |
| 48 | 8 | 22,790 | 302 | 0.21 | A pause, and a site of six killed: 438 ms | 4.0 s |
| 64 | 48 | 24,570 | 298 | 0.10 | A pause, a surge, and a site of seven killed: 341 ms | 3.7 s, and 9.3 s as all matches ended |
| 252 | 48 | 81,300 | 241 | | **Collapsed after 105 s**, before any fault | 50 s |
| 252 | 48 | 115,000 of 121,000 | | | **Collapsed as the load arrived** | |

The first four had no violation and read every result back, but none held the whole [service level](../docs/lab.md#the-service-level). The last two are unchecked.
