# A fleet is one command on each machine

## The problem

A fleet was four commands and a launcher that was no part of the project. That launcher spoiled two runs ([launch.md](launch.md)). One started late, and asked for 121,000 matches in 10 s.
The other stopped the relays while late parts were still reading, and 271 saved results were reported lost. A third run kept no logs, which is why K2 is unexplained.
None of it could be tried on one machine first, and it knew no joined relays.

## The design

Each machine works everything out from the scenario, the list of hosts, its own number and the start time. Nothing directs it, so there is nothing to be late.

| Question | Chosen | Instead of |
|---|---|---|
| Who causes faults? | Each machine strikes its own relays by the clock, and notes when | A director, which needs a way to run commands everywhere. The price is that a target cannot be `busiest` |
| When may relays stop? | When no host listens on a port that it holds open while it reads results | A fixed time, which is either too short once or paid for on every machine |
| What if a machine is late? | It refuses a start time that has passed, and a part that begins over a second late says so in the report | Catching up, which was the first spoiled run |
| What if a part fails? | Its machine goes on running its relays and its faults | Exiting, which is an unplanned kill |
| Where do the secrets come from? | One shared file and the start time | A mesh file that is copied around first |
| How does a summary stay small? | zstd, times in milliseconds, and waits to three digits. Past 200 KB its lists of events are cut, and the run counts as missed | Summing on each machine, which cannot tell a provoked takeover without the others' faults |
| Which cells were struck? | The relays that had shared a new match with a struck one before its fault | Asking the relays, whose plan is what is on trial. At a light load this finds too few, which errs towards a miss |
| When does a host's stall excuse a wait? | When the wait less one machine's measured stalls is under a second | Any overlap, as for late ticks, which would excuse nearly all |

Players on wires cannot reach another machine's wire. Their datagrams for it used to go to the network and be dropped there. Bots now drop and count them: about 2% of all.
They are the keep-alives of a ticket's second site, so wires also hide that load from the entry relays.

`fleet rehearse` runs the same command in a network namespace for each machine. Their only card is a tunnel to one process, which delays whole IP packets. The kernel here has no `netem`, and the
trunk proxy would have needed other addresses than a real fleet has, and left the API undelayed.

## Rehearsals

All on 12 cores of a 32-core virtual machine whose other cores were full. One run each, with a surge, a pause of 2 s, and Frankfurt's death and return with empty disks.

| Machines and sites | Live matches | Results read back | Longest wait | Outside the struck cells | `own_late_pct` | Backbone late, p99 |
|---|---|---|---|---|---|---|
| 20 and 8 | 105 | 386 of 386 | 218 ms | Nothing | 0.06 | 1.2 ms |
| 56 and 48 | 126 | 553 of 553 | **1,020 ms** | **67 handoffs and a takeover** | **1.8** | 90 ms |
| The same, with the backbone's threads in real time and half the load | 60 | 277 of 277 | 432 ms | Nothing, among 40 relays | **1.2** | 3.1 ms |
| 4 and 4, asked for 600 | **416** | 549 of 549 | 229 ms | All were struck | **1.2** | 0.4 ms |

None broke a promise. I took the last row's refusals for false, since a relay used 0.6 of a core. Its two threads were each 52% busy by their own measure, and the reserve was rightly spent.

## The question that one machine leaves

One machine can have many relays or full ones, and not both. Twelve cores carried 540 matches with their bots, and one machine of the launch has 482. Cells have held under a limit on packets only with matches
that had no players, behind a queue that I wrote. The collapses happened where real tunnels shared cores with full relays.

1. **With 482 played matches on each machine, on a network that carries about 100,000 packets a second for each, do cells keep a pause and the loss of the largest site from spreading?**
   It takes eight sites, the most that a region has. Each needs two machines, or there is only one set of cells and no peer to gain. Frankfurt needs six, to be the same 42% of its neighbours
   as in the launch. That is 20 machines of 8 cores: `scenarios/fleet/region.toml`.
2. **Does play hold when every player's datagram crosses a real network with an MTU of 1,500?** Wires hide that. It takes five sites, one of them with a joined relay, and four machines of players, since two would each carry 90,000 packets a second:
   `scenarios/fleet/crossing.toml`.

## On real machines

Virtual EPYCs on shared hosts, with the measured round trips between the sites, but for Milan and Madrid, which had 35 ms in place of 60. One run each.

**`crossing.toml` held.** All 12.6 million of the players' datagrams crossed the network at an MTU of 1,500, about 150,000 a second. 129 matches were live, 261 of 261 results were read back, no wait reached 250 ms, and
`own_late_pct` was 0.02. Eight takeovers had no fault before them. They came in the second in which their relay's host stood still for 141 ms.

**The first try of `region.toml` did not answer its question**, since only 4,437 of 9,640 matches got in. At that load it broke no promise, read back all 5,936 results and had no needless takeover.
The longest wait was 683 ms, as all matches ended together. But 1.16% of ticks were late of the relays' own doing, and 319 matches were handed off with no fault near them. The hosts took 0.6 of a core from a mean machine, and up to 4.

| What was wrong | How I knew | What changed |
|---|---|---|
| Frankfurt's and Paris's machines got about 30 matches each, with Frankfurt's threads a quarter busy (F345) | A player's second way in is the next nearest site, so admission books all of Frankfurt's entry load on Paris. 2.3 and 1.8 busy threads were over 90% of Paris's four | The refusal is right while `"nearest"` means the two nearest sites. The scenarios give entry relays a third thread. Spreading a large site's second ways would end it, and change that promise |
| Entry threads that used 17% of a core called themselves 50% busy | I had pinned them with `cpus`, and a pinned thread counts all the kernel's time on its core, which was the bots' | `--cores` only keeps the relays off the card's cores |
| Ticks were late | Shards on AF_XDP ran at ordinary priority. The old launcher had raised them itself | Below |
| Restarted relays reported a peak of 4.5 GB, where others had 0.5 (F346) | `ru_maxrss` survives an exec, so it was the launcher's memory | `memory_peak_bytes` reads `VmHWM` |

Refused requests are repeated every half second, as in any trial. That was 900 a second at a shut machine, and 60% of a core in its relays' APIs.

### Real time on AF_XDP

[full-house.md](full-house.md) left those shards out, for fear of starving the kernel's thread that receives on the same core. That thread is tied to a shard's core only if somebody pinned both.
So shards without `cpus` now run in real time on either path. In a rehearsal of 400 matches on four machines through a kill, one run each, that alone took `own_late_pct` from 0.095 to 0.001.

The first question still stands, and one machine still cannot answer it. So the same 20 machines are needed once more, with those three changes.

### The second try did not hold

Admission took 6,963 of the 9,640, short of cores, heirs and entries in turn. Nothing collapsed, though the tunnels carried up to 123,000 packets a second. No promise broke, and all 9,677 results were read back.

- **657 waits passed a second**, the longest 3.05 s, and the verdict excuses only 283. All but three were of players on three machines, whose hosts took 3.7, 1.4 and 1.1 cores on average and whose bots
  ran up to 1.4 s late. The longest came between the faults. Frankfurt's death caused 2,452 takeovers, and no takeover's gap passed 701 ms.
- 171 needless takeovers followed one host's stall of 108 ms. `own_late_pct` was 0.27.
- **Cells held through the pause and the death**: no match moved between relays that had not shared one before, and the fleet sent about 650,000 packets a second before and after.
- **They did not hold through the return.** Partners went from 6 at most to 12, packets to 880,000, and 1,291 matches moved between strangers. [F347](F347-a-returning-site-reshuffles-cells.md) has the causes.

The mend is shown on one machine at a light load. Whether the return now costs no packets when tunnels and relays are full takes the same 20 machines and the same scenario, once more.

### The third try: cells held, and the launch's terms did not

| | Second try | Third, with F347 and F348 mended, and half an hour's other changes |
|---|---|---|
| Live matches, of 9,640 | 6,963 | 7,502 |
| Results read back; broken promises | All 9,677; none | All 10,289; none |
| Most partners, before the faults and in all | 6, 12 | 6, 6 |
| Moves between relays that had shared no match | 1,291 | 0 |
| Thousands of packets a second, before the death, during it and after the return | 660, 670, 880 | 660, 640, 730 |
| Waits of a second; not excused; the longest | 657; 374; 3.05 s | 721; 612; 1.93 s |
| Longest gap at a takeover | 701 ms | 998 ms |
| Needless takeovers | 173 | 202, after two hosts' stalls of 115 ms |
| `own_late_pct` | 0.27 | 0.58 |
| Cores that the hosts took, of 160; from the worst machine | 17; 3.7 | 18; 2.7 |

So the first question's answer is yes for cells: a full network and a lost site no longer feed each other. But **the region does not meet the launch's terms**, and I would not go on to 249 machines at this load.

702 of the 721 long waits were of players on six machines that each lost over a core to their hosts, and whose bots ran a second late or so. Bots run in the idle class, so they starve first. That suggests the lab and the hosts,
but does not prove it: those machines' relays and tunnels were starved too. The verdict counts only stalls of 50 ms, and these hosts took their time in smaller slices. I left it so.
The first try had no such wait with 220 matches on a mean machine, so the most that these machines hold is probably between that and 350. No load has met the limit on late ticks.

Before the launch: find that load, give Frankfurt's neighbour the entry threads that F345 asks for, and expect any host's stall of 110 ms to cause takeovers that the verdict counts as outside the struck cells.
Its largest site is in every cell of one region, so only a fleet of several can show that the others are spared its death. All four runs took 39 core-hours.
