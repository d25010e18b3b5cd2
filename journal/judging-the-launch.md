# Judging the launch

[The last tries](the-launch-again.md) could not meet the term "nothing moves outside the struck cells" at any load, since some shared host stood still every ten seconds. They also could not say why a match had moved.
So the lab now says which machines were gray, and judges the others. `docs/scale.md` has the terms. The old verdict is still printed. This entry has the choices that the terms' words left open.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says that a machine is gray? | The lab's stall meter and the kernel's count of stolen time | A relay's `ailing`: the product would excuse itself |
| When do 5 s with a fifth stolen begin? | At their first second that itself lost a fifth | At the window's start, which excuses up to 4 s before any trouble |
| A `slow` fault stops only relays, so the meters miss it | It counts as gray, and must take at least a fifth | Stopping the lab too: its bots and its meter of the relays would stand as well |
| Whose grayness excuses a wait? | Only that of the players' own machine, for as long as it lasted | The authority's or a standby's, as in the old verdict: getting away from those is what is tested |
| Is a dead site's machine gray? | No, so its players' waits count. Matches may leave its relay until 2 s after the fault | Calling it unsound for 10 s, as I first did: in a rehearsal that left 23 of 42 handoffs unjudged, as moves to a relay that had just come back |
| What is going home? | The relay says `placement`, **and** the lab sees that it leads to the first authority, its site or the players' | The relay's word alone, by which any wandering would pass |
| Which fault has a move? | The trouble that the match last fled | The fleet's latest fault: with a stall somewhere every ten seconds, no match would reach three |
| What do moved matches' players need? | 50 packets a second each: 59 kB in full datagrams | 120, one each way for each tick. For Frankfurt's 12,900 matches that would allow 17% more, and not 7% |
| Which seats are others'? | All but those from which the machine leads its own players | Exact counts: no feed tells of a standby's seat, and reading each match would load the gray machine. So its own matches' standbys count as others' |
| A gray relay that does not answer | Misses | Counting it as empty |
| 120,000 live of 122,000 asked for | 60 in 61, at any size | The old 95%, by which 115,900 would pass |

**What they cannot see.** Packets are summed over the fleet, so a small region's could double unnoticed. Moves in the warm-up are not recorded. A machine with three lone stalls 10 s apart has stayed gray, and must lose its seats, though no relay may notice.

## The slow machine

A thread above the relays stops and wakes their process groups. The link is an `ifb` device with one `htb` queue for both ways, in which each packet counts as 1,500 bytes, since the tunnels that we have met are limited by packets.
The rehearsal's backbone could have narrowed it with no `tc`, but then a rehearsal would not try what real machines run. Only the fleet's ports are filtered, so an operator's shell stays usable.

## Each move's cause

The feed's `handing_off` names the rule. A counter for each cause would have been smaller, but could not be set beside a machine's grayness at that moment. The merge joins it to the heir's `inherited` by match and epoch.

## Rehearsals

One run each, on three shared cores, so they try the lab and not the product. None broke a promise, and every result was read back.

| Run | Outcome |
|---|---|
| Six machines on wires, 48 matches, one slow for 30 s | Its card went from about 4,500 packets a second to 2,000. Its own players had 30 waits of up to 4.1 s, and nobody else had one. It held none of its 27 seats after 20 s. `placement` took one match from a sound relay to another that was not its home. The cores were overfull: 1.2% of ticks were late |
| The same with 18 matches, by `fleet rehearse` | 24 waits, all on the slow machine. Packets were just over 1.2 times those of health while it was slow. One machine in six is also more gray than the 5% allowed |
| `crossing.toml` with 8 matches | It held by both verdicts. Health is measured before the surge, so its one extra match took packets to 1.18 |

I first timed regrouping by the relays' `matches_lacking_a_seat`, read each second. It never showed: matches were whole again in 0.6 to 0.7 s. It now goes by the feed, and so leaves out a match that ends or moves first.

Two thirds of a summary were the players' distributions. They now store each value as a step from the last. Summaries of the second run were 12 to 20 kB. None has been measured at the launch's load.

## The bill

The launch may go on only if 120,000 matches need under 60% of 2,048 cores. **By these figures they need about 64%, so it does not yet fit.** 60% would be about 110,000 matches, if the fixed 356 cores stay.

The old bill was worked out from runs on 256 machines. Each line is scaled here by what 5ecb847c costs beside 5e179ca9, both built without [training](trained-build.md).
The rehearsal had three machines on wires, with one thread for each relay and entry relay, 240 matches of `region.toml`'s players and an away share of 0.2, on five cores of a busy host.

| µs for a match's tick | Old | New | New over old, at one speed |
|---|---|---|---|
| Relays, with their games | 83.6 | 98.1 | 0.96 |
| Entry relays | 27.7 | 36.6 | 1.08 |
| Bots, in threads that are not crowded | 122.3 | 115.8 | 0.78 |
| The checker | 21.9 | 17.1 | 0.64 |
| Trunk packets a second, for each match | 36.4 | 32.2 | 0.88 |
| Their kB | 23.7 | 19.1 | 0.81 |

That is **one pair, run in turn**. The host was slower for the second: the lab's stall meter, its main thread and its backbone's packets, none of which had changed, took 1.19 to 1.24 times as long. The last column divides times by 1.22.
Seven more runs, four of them in pairs at once, overfilled the cores and kept only 52 to 96% of their matches live, so they are left out. They broke no promise.
Two pairs of single machines, crowded as at the launch and run at once, gave 0.71 both times for bots, and 0.95 and 0.89 for relays with no standbys.

| Cores | Old | By | New |
|---|---|---|---|
| Relays | 590 | 0.94 | 555 |
| Entry relays | 50 | 1.08 | 54 |
| Bots | 560 | 0.71 | 398 |
| The checker, taken as 0.23 of the bots, as in a profile | 130 | 0.7, by [its profile](cheap-bots.md#on-wires) | 91 |
| Tunnels and the kernel: the rest, taken to go by packets | 240 | 0.88 | 212 |
| | 1,570 (77%) | | 1,310 (64%) |

I would not trust it within four points. A match at the launch sent 75 packets a second, many of them beats to peers that three machines do not have, so its last line may fall by more or less.
The trained build may take off 30 cores. Only `region.toml` can settle it.

Entry relays cost a third as much as relays here, and a twelfth in the old bill. Each had only 16 matches, so most of that may be the cost of waking. If it is not, the bill is about 150 cores more.
