# Why meshes with room said `no_room`

**Problem.** The audit's test failed about one run in six, when a calm mesh of five relays refused matches. Refusals were also most misses of the failover, elastic and packet-limit trials.
Nobody could say why, since a refusal said only "no site has room".

So a refusal now names what was short, at which relay, with its figures. A throwaway build also wrote down every thread's books at every report. In the elastic trial every refusal that was logged
was for want of *heirs*, by relays that were 22 to 46% busy. Unless said otherwise, figures are single runs on a busy 32-core virtual machine.

## A thread's time is not in proportion to its matches

Means of the failover trial's reports, as shares of a thread:

| Matches played | Seats' turns | Waiting for a core | The rest | Booked for one match |
|---|---|---|---|---|
| 2.2 | 2.5% | 4.0% | 6.3% | 1.24% |
| 5.8 | 3.5% | 3.5% | 8.6% | 1.12% |
| 10 | 4.4% | 5.9% | 11.0% | 1.26% |
| 24 | 6.8% | 3.9% | 16.0% | 0.87% |
| 45 | 13.1% | 3.9% | 19.3% | 0.78% |
| 103, in a full house | 32.3% | 0.4% | 23.1% | 0.50% |

Waits do not grow, and the rest grows about as a square root, because wake-ups, trunks and system calls are shared. Admission divided both by the matches that it had, and multiplied by those that it might inherit.
So adding relays to a site made its matches dearer to inherit.

## The causes

Each row's figures are matches admitted in its test on the mock mesh, before the changes to the prices and after.

| Cause | Cure | Before | After |
|---|---|---|---|
| Shared time was each match's | Packets are priced as on a thread that is 45% busy, by that square root, but not below the first guess | 176 of 240 | All |
| A nearly idle thread's late wake-ups multiplied its costs by up to ten | Waits are spread over at least a quarter of a thread's work | 32 of 100 | All |
| One hung call set a price, which stood still once the players had left | A price is never much above what two reports have shown | 26 of 100 | All |
| A starved relay's waits were booked by all its heirs | Peers are told costs without waits, and add their own | 1 of 4 | All |

Three more were outside the prices.

- **Saved matches were booked in full** while they lingered for absent players. In the audit with a dear game, relays led 42 matches of which 26 had standbys.
- **A false allowance of datagrams stayed** (F320). After a starvation, one relay believed in 6,650 a second. A retest could add only as much padding as a tenth of the thread's time paid for, and admission kept the players too far below the finding for that to reach it. A retest now pads as far as it must.
- **The audit's network really was slow.** Its one thread had ordinary priority, under shards that run in real time. With two sanitized meshes and a busy loop on four cores, relays found links of 50 to 400 kB a second,
  and refused 24 and 33 matches after all the cures above. With that thread in real time, as the lab's is, it was 0 and 10. The three of those that I read came from relays that were short of cores or heirs.

The audit's own flake was never caught with the books open. Three plain runs on four crowded cores passed before any cure, so the share of each cause in it is unknown.
Its seed 250007 with a step of 200 µs and four episodes went from 36 refusals to 7 on sockets, and had 2 on AF_XDP. That mesh is truly near full on four cores.

**Set aside.** Fitting a line through a thread's reports needs loads that vary. Taking waits as a constant would overbook threads that do share a core.

**Cost.** Turns get dearer as a thread fills, since they come to include the sending. On a machine so slow that the first guess is no floor, a light thread may price a match about 15% too low. That is reckoned from the table, and
matters only to a burst whose players all load at once.

## Real trials

In turn on a 32-core virtual machine, 639aaf32 against af47c7e7. Other work came between those too. The host took over 2 minutes of core time from each first run.

| | Before | After |
|---|---|---|
| Failover: refused | 0, 0, 0 | 1, 0, 0 |
| Elastic: refused | 1,293, 0, 0 | 0, 0, 0 |
| Elastic: held | None | The last two |
| A burst of 2,200: admitted | 1,256, 1,061, 1,252 | 627, 1,200, 1,023 |

The packet-limit trial held in all four runs: plain, through a kill, and twice with one card that drops. It had also held in the one run before.
A full house admitted 87 to 94 matches a core, with 99.97, 99.86, 99.92 and 99.47% on time, so two of four missed. In the first, a survivor was booked to 70% and ran at 62 to 72%.

## The burst does not fit

Remembering a build's cost was not built, since it would admit no more. The sites round London have 12 threads, so 2,200 matches must cost under 0.52% of a thread each, with their standbys.
They cost 0.6% at a quarter of that size, and about 0.9% beside the bots of the whole trial. Those refusals are true.

But the table's last row got worse, and its refusals came within a second or two. Births take time of their own. Waiting requests were refused once the shortfall passed three tenths of what the newest matches were booked at,
which I think the larger first wave reached. They now wait while it is less than all of that. A quarter of the burst, 550 matches, on eight cores with its bots:

| Requests wait for a shortfall of | Admitted | Frames on time, % |
|---|---|---|
| Three tenths | 334, 327, 297, 318, 399 | 99.79, 99.66, 99.51, 99.84, 99.93 |
| All | 373, 394, 398, 381, 361 | 99.93, 99.96, 99.93, 99.93, 99.90 |

That is only part of a cure: on the mock mesh, a second of slow running still has 27 of 220 matches refused that fit (K16).
The whole burst was not run again. Starts still take 2 to 5 s at p99.

### Traced again

A quarter of the burst, on twelve cores of a Zen 5, was refused 141, 147 and 103 times. In the last run one London thread wrote its books at every report.

| Seconds in | Leads | Busy, % | A match is booked at, % |
|---|---|---|---|
| 0 | 8 | 10 | 0.72 |
| 0.2 | 46 | 28 | 0.73 |
| 2 | 58 | 39 | 0.64 |
| 5 | 69 | 39 | 0.53, and 0.03 for each standby |

Even at 98% busy, the three threads outside London could play only 490 such matches of the 550, and 447 were admitted. So a cheaper match would end the refusals, and nothing else but a smaller reserve.
Two thirds of what fits is founded in 0.2 s. The slow starts are requests that wait while the price falls, and would otherwise be refused.

K16's test was traced too. Its threads are 87% busy for a second, and all doubt has lapsed after 0.8 s, so the waiting requests are refused. Room returns 1.5 s after the slow spell.
Nothing then tells that spell from a full mesh, which must refuse at once. It is left.

## Entry relays booked each other's waits (F511)

An entry site needed room for its own busy time and a lost neighbour's. In the audit, 30 to 60% of that time is waiting for a core, even in calm seconds. Entry relays now tell their waits apart, and an heir adds its own
to the work that it would inherit, as seats do. Two sites with 10% of work and 50% of waits were booked to 120%, and now to 60%. Seeds 510004 and 510007 passed when run again *before* the change, so this cause is inferred, and shown only on the mock mesh.

## A herd that a seed had hidden

The new prices made a test of standbys' spread fail. It had passed by luck: a relay that a pause had emptied was the only one with room to inherit, and every group moved a standby to it.
A relay with 1.3 times its quota is now no longer sought as an heir, so some groups keep an overbooked one.

| The most standbys on one relay, over the mean | Seeds 1 to 5 |
|---|---|
| The old prices | 1.44, 1.50, 1.67, 1.39, 1.39 |
| The new | 1.61, 1.34, 1.76, 1.51, 1.36 |
| And a bound only for groups that had lost a seat, my first guess | 1.60, 1.33, 1.75, 1.46, 1.39 |
| And the bound for all | 1.32, 1.32, 1.47, 1.30, 1.43 |

## Probes of an allowance that drops

That story too held only on its own seed. A finding that was a little low was dropped at the first probe that passed it. And players inherited from a dead site set off new probes, just when there was no room for them.

| | Seeds that fail | Frames a second after the loss, of 120 |
|---|---|---|
| Before | 9 of 10 | 107 |
| A finding rises at one pass, and goes at the second | 15 of 16 | 113 |
| And more players are no reason to retest it | 14 of 32 | 119 |

Probing whenever peers are short, capping the loss that a finding is reckoned from, and evening out overbooked heirs each left 13 or 14 of 32.
What remains is mostly the first two retests' own drops, which cost a few frames in a hundred (F321).

`Collapse.NorWhereTheExcessIsDropped` rests on its seed in the same way. It allows about 930 drops in its last two seconds. A trace showed probes that began with a usual loss of 3 to 6%, left by earlier drops,
and so ran to their end through losses of 10 to 20%. Three small cures were tried on seeds 1 to 12, in a build that [sent silent seats no dismissal](F262-a-dropped-seat-was-forgotten.md).

| | Mean drops | Seeds over 930 |
|---|---|---|
| No cure | 790 | 5 |
| The usual loss does not rise for six reviews after a probe | 890 | 5 |
| And a probe's mean loss starts from the usual | 830 | 5 |
| Instead, a retest stops at the usual loss plus 3%, not twice the usual | 670 | 3 |

Each passes on the story's own seed, but none differs from chance, so none was kept.

### Counting the drops (F321)

A line for each relay and review showed three causes, and those cures had touched none.

- **The test was blind where it mattered.** It asked for twice the usual loss. A relay that is already 8% over its allowance has that as its usual loss, and a quarter more traffic hardly doubles it.
  A probe now sums the datagrams that all its trunks lose beyond their usual share, and stops once chance cannot explain the sum. The loss must still be common to the paths.
- **Such probes ran back to back.** One that met nothing counted as having passed a finding, of nothing, which is followed up at once.
- **Neighbours retest together**, and each one's padding uses the others' allowances. A retest that aimed 10% past the truth went 25% past it. It now yields to whatever else arrives.

| Each adds to the row above | `SoDoesOne...ByItsDrops`: seeds under 118 frames a second | Seeds that fail at all | `NorWhere...Dropped`: seeds that fail |
|---|---|---|---|
| Before | 7 of 12 | 7 of 12 | 8 of 24 |
| The count, and no probes back to back | 1 of 12 | 2 of 12 | 2 of 12 |
| A retest yields | 2 of 32 | 3 of 32 | 2 of 12 |
| **And goes 14% past the finding, not 20%**, since findings are no longer a tenth low | 0 of 32 | 3 of 32 | 3 of 24 |

Tried and dropped: a pause after each probe in proportion to its drops. It left low findings standing, and 6 of 32 failed; 4 if only findings that agreed earned the pause.

**Left.** In those three seeds, the least loaded relay had no finding or one 22% low, or 33 matches were too many after the loss. The other story's remaining drops are first meetings, when the paused relay returns.
