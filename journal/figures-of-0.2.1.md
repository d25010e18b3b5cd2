# What release 0.2.1 measured

This is its page on performance as it stood, kept for the runs, the machines and the misses.

Every figure here is measured on one 32-core virtual machine: an AMD EPYC (Zen 5) unless it says Zen 3 or Xeon (Emerald Rapids). The
host had other tenants. One program's runs usually differ by about 10%, but the Zen 5 has also been 40% slower for an hour at a time, for
every program alike. Its figures are from such a *slow spell*, with this release, unless they say *quiet*: those are of 0.2.0, which costs the
same per match (149 matches per core for both, in four alternating runs each of `evening` on the Zen 3). Relays, bots and link shaping share the machine, and delays
come from a measured table of round trips between cities.

**No figure involves a network card**: veth and loopback are software. [lab.md](../docs/lab.md) defines the report's terms and the
service level.

## Matches per core

`tidewater-lab bench --json FILE` ([method](../docs/performance.md#the-benchmark)); medians of three, with ranges. Tidewater's figure
includes its standbys, its encryption and the kernel's time. ENet steps the game once, with no rollback, replica or cipher.

| | Processor | Datagrams alone | ENet | Tidewater | Goal | Reached |
|---|---|---|---|---|---|---|
| veth, AF_XDP | Zen 5 | 723 (722–806) | 227 (220–244) | 419 (402–425) | 2 times ENet | **1.84 times** |
| | Zen 5, quiet | 1,457 (1,370–1,473) | 363 (347–373) | 743 (729–752) | | 2.05 times |
| | Zen 3, at 0aff27d | 760 (720–773) | 196 (185–199) | 418 (407–420) | | 2.13 times |
| Loopback, sockets | Zen 5 | 305 (301–309) | 270 (234–271) | 221 (198–231) | 70% of datagrams alone | 72% |
| | Zen 5, quiet | 446 (438–457) | 384 (362–385) | 333 (321–344) | | 75% |
| | Zen 3, at 0aff27d | 306 (292–351) | 222 (219–244) | 211 (202–221) | | **69%** |

A figure is work over CPU time, at a load where the service level held. It is not what one core can be filled to. In the slow spell that
load was 200 matches a relay over veth and 130 on loopback, and when quiet 310 and 180. A fuller relay is cheaper per match, so the ratio follows
the load that held: two more contests in that spell, on builds just before this one, gave 2.04 times at 240 matches and 1.87 at 155 to 195.

Heavier runs do not count. On loopback, relays refused matches at 165 and stayed punctual. Over veth, asked for 315, they refused many and still had only
88% of frames on time, so **on AF_XDP a relay can admit more than it runs on time**.

The veth figure leans on sending frames in the buffers of arriving packets, which a card with zero-copy would not need, and for which a
frame may wait 2 ms.

Against the baseline commit, 0092964, run in turn on the Zen 3 with 300 matches over five one-thread relays on sockets, the gain is 16%:
185 (175–204) against 159 (152–166), in four runs each. Three of this release's and one of the baseline's held the service level; the rest had late
frames. The baseline has no AF_XDP benchmark.

### Twelve threads

`bench --threads 12` on 0.2.0, in matches per core, round by round. The goal is 85% of one thread's figure.

| | One thread | Twelve threads | Medians |
|---|---|---|---|
| Sockets | 294, 217, 196 | 298, 238, 228 | 110% |
| AF_XDP | 244, 230, 391 | 282, 266, 364 | 115% |

The host's speed changed by half during this contest, so read it by rounds: the lowest is 93%. Two more twelve-thread runs on AF_XDP had
99.80% and 99.87% of frames on time, and do not count. On the Zen 3 the goal is **missed**: AF_XDP gave 75% and 90% in the only two
such runs of six rounds that held the service level.

## Sizing

Trials with the players of `failover.toml`, five one-thread relays, no faults and `step_cost_us` set; sockets; the Zen 3; medians of three. A
core's figure covers all three of a match's seats. The last column is calculated: it keeps relays under 85% busy after one of five
equally loaded sites fails.

| Extra cost of a step | Matches per core | To plan for |
|---|---|---|
| None (Skyline Brawl's own is 0.3 µs) | 210 (207–213) | 142 |
| 20 µs | 105 (101–106) | 71 |
| 200 µs | 21.5 (21.5–21.9) | 14 |

Players who are steadily late cost up to nine more steps a tick: `storm` runs at 62 matches per core on the Zen 5, with a 20 µs step.

## Scenarios

`tidewater-lab trial scenarios/NAME.toml --out DIR --rtt-table FILE`. Each ran once, alone. None of these runs had a violation or an unprovoked
takeover, refused a request or lost a match.

| Scenario | Service level | Frames on time | Notes |
|---|---|---|---|
| `first-match` | Held | 100% | |
| `failover` | Held | 99.98% | |
| `restarts` | **Missed** | **99.85%** | Nothing else missed |
| `evening` | Held | 99.996% | On their tick: Wi-Fi 100%, mobile 99.69% |
| `storm` | Held | 99.998% | 0.03% of ticks gated |
| `multipath` | Held | 100% | Rescued players 100% on their tick; a wired one sends 2,632 bytes a second |
| `overload` | Not meant to | 52% | Calm matches 100% on time |
| `spectators` | Held | 100% | 1,000 spectators on one match |
| `world` | Held | 99.92% | 48 relays; regret 0 ms at p99 |
| `burst` | **Missed** | **99.3%** | 2,000 matches start within 1.5 s at p99; regret 0.7 ms at p99 |
| `launch-relay` | **Missed** | **92%** | One relay leads 2,500 matches in 671 MiB. Wired players got 57.7 frames a second |

The last two fill the machine, and hold only when it is quiet: `burst` then held in 3 of 3 runs, and `launch-relay` in 2 of 3. In the slow spell 0.2.0 missed
them too, with 99.3% and 84%, and neither holds on the Zen 3. A build just before this one also ran in that spell. It gave 99.0 to 99.3% in `burst`,
with starts of up to 2.3 s at p99; 99.80 and 99.86% in `world`; and 80 to 95% in `launch-relay`, whose worst run had 4 unprovoked takeovers and a gap of 1.05 s.
Four at a time and beside a build, the first eight all had late frames (98.6 to 99.87%, `overload` apart).

On the Xeon, 2,000 creations on new TLS connections to one relay took 1.0 s with a P-256 certificate and 1.2 s with RSA-2048.

## Failover

Milliseconds. A *gap* is a wired player's longest wait for a new confirmed tick or a new verdict.

| Scenario | Takeover gap: median, p99, most | Verdicts alone, p99 | Handoff gap, p99 | Verdicts alone, p99 | Whole again, p99 |
|---|---|---|---|---|---|
| `first-match` | 190, 216, 216 | 216 | 46 | 46 | 700 |
| `failover` | 193, 265, 340 | 211 | 83 | 73 | 745 |
| `restarts` | 197, 263, 287 | 216 | 72 | 60 | 730 |
| `world` | 216, 667, 667 | 667 | 92 | 62 | 1,832 |
| `launch-relay` | 218, 342, 505 | 342 | 358 | 358 | 757 |
| `launch-relay`, quiet, the worst of three | 213, 280, 327 | 240 | | | 767 |

The goals at p99, within a region, are 250 ms for a takeover, 300 at launch load, and 100 for a handoff. Unless the relay is overloaded, handoffs meet theirs,
though other seeds have given up to 119, and verdicts meet all three. Confirmed ticks **miss the takeover's goal** in `failover` and `restarts`.
One player whose datagrams are late or lost holds back everyone's
confirmations for up to 150 ms, fault or no fault, and that adds to the outage. On the Zen 3, `failover` with only wired players gave
230 to 235, and 81 to 93.

## Bytes

UDP payload a second in `evening`: a wired player sends 2,684 and receives 6,796, and trunks carry 9,800 for each match.
Lightly loaded relays, whose trunk datagrams are less full, and failovers take trunks to about 14,500.

## Over time

Two meshes of three relays ran for 45 minutes at c41c93a, each with 40 matches and a 4-core machine to itself. Both held the service
level, with no violation and no takeover.

| Matches | Saved | Largest relay's memory at 1, 11, 22, 33 and 44 minutes | Late ticks in each 11 minutes |
|---|---|---|---|
| 33 to 48 minutes long | 73 | 72, 72, 72, 72, 72 MiB | Under 0.0001% in all four |
| 3 to 15 seconds long | 12,019 | 72, 80, 80, 80, 80 MiB | 0.002%, then under 0.0001% |

Those are samples 30 s apart. The second mesh's peak, with the results read back at the end, was 89 MiB.

## On many machines

256 machines of 8 cores, at 48 sites, have carried 61,200 matches and 525 results a second through the loss of a relay. There was
no violation, and players' figures met the service level, but frames were late on machines that their hosts stalled. The largest load
that has held the whole service level is 2,500 matches on one quiet machine, and 120 across machines. A core hosted 168 matches with 3
relays, 161 with 48 and 193 with 256. The machines' links limited the load, so 120,000 has not been run.
[scale.md](../docs/scale.md) has the runs and their method.

## The simulated launch

These figures are from a 32-core Xeon virtual machine that was busy with other work, with a table of measured round trips between cities.
`mesh_scale` is built at `build/lab/mock_mesh/`. It runs real control planes on a fake network and clock. Its matches
are entries in a table with a fixed cost, placed by the real rules.

`mesh_scale launch --rtt-table FILE`, seeds 201 to 206, about 15 minutes and 5.5 GB each: 1,000 relays of one thread on 48
sites take 120,000 matches in 5 s. Frankfurt has five times the mean load on four times the relays. It dies, and returns
8 s later.

| | |
|---|---|
| All relays ready; one relay caught up | 1.0 s; 4.9 s |
| Sent by an idle relay | 277 datagrams and 62 kB a second |
| A relay's control logic, probes and load reports included, without the kernel's time | 0.5 to 0.8% of a core |
| Refused or spilled | None |
| Most led by a Frankfurt relay, over their mean, though most choices are made on stale loads | 1.14 to 1.20 |
| Busiest relay anywhere: before the failure, after it | 53 to 54%; 80 to 83% |
| Sites that inherited matches; matches lost | 6; none |
| Every group whole again; every relay knows | 1.5 s; 3.1 s |
| Back in Frankfurt 10 s after its return | All, with one handoff each |

The control thread of a real, idle relay among 48 takes 0.7% of a core, the kernel's time included. [scale-runs.md](scale-runs.md#size-1000-relays) has
real relays among 1,000. Six seeds cannot rule out a rare peak over 100% after the failure.

`mesh_scale store DIR --results 2000000`: 13,400 writes a second in groups of 200, 258 with a sync each, and 74,000
reads from the page cache. The file opens in 1 ms.

## Recordings

A match that is not recorded costs one test of a pointer a tick. With every match recorded, for each second of a
ten-player match of Skyline Brawl, summed over the mesh:

| | Not recorded | Recorded |
|---|---|---|
| CPU of the control and recording threads | 0.20 ms | 0.38 ms |
| CPU of the shards | 3.2 to 3.4 ms | 3.0 to 3.3 ms (the copying is 0.4% of a profile) |
| Trunk traffic | 9.7 kB | 13.4 kB |
| Stored, in two copies | | 4.4 kB |
| Written to disks | 1.2 kB | 16.4 kB |

That is `scenarios/failover.toml` without its faults, at 150 matches on five one-thread relays, with and without
`matches.record`: two runs of each, on a shared 32-core Xeon.

| Match | File | Download, through each of the five relays | Replay |
|---|---|---|---|
| 45 seconds | 98 kB | 0.01 to 0.43 s | 0.02 s, in 22 MB |
| 45 minutes, with 5 takeovers and 9 handoffs | 5.8 MB | 0.06 to 2.0 s | 0.14 s, in 22 MB |

Those are the times of `tidewater match recording` and `tidewater replay`, with the same five European sites' delays
and 0.05% loss between them. A download is quickest through a relay that holds the recording.

## Spectators

`scenarios/spectators.toml` puts 1,000 spectators on one of 20 Skyline Brawl matches, at the relay that leads them all on one thread. These are
the ranges of three runs each, on an AMD EPYC virtual machine over loopback sockets, with `per_match` changed.

```
build/bin/tidewater-lab trial scenarios/spectators.toml --out /tmp/spectators --rtt-table RTT_FILE
```

| Spectators | Players' frames on time | Service level | That relay's cores | Its memory, MiB | States a second |
|---|---|---|---|---|---|
| 0 | 100% | held | 0.11 | 64 to 65 | |
| 1,000 | 100% | held | 0.27 to 0.29 | 70 to 72 | 29.8 |
| 4,000 | 100% | held | 0.71 to 0.74 | 76 | 27.9 to 29.4 |
| 10,000 | 100% | held | 0.63 to 0.76 | 74 to 80 | 28.9 to 29.7 |

A spectator costs 160 to 180 µs of CPU a second, kernel included, about 3 KB of memory, and 4.7 KB a second down. Of the 10,000, the relay
kept 3,000 to 4,100; it answered the rest later than its neighbours did, and they watched there. Each seat's spool grows by about 7 KB for each
second of delay.
