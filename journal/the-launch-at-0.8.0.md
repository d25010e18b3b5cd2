# The launch at 0.8.0

Each question was written down before its machines were taken.

## The first question, for 10 machines

Trunks, placement, the way of sending and the client have all changed since players' datagrams last crossed a real network. **Does `crossing.toml` still hold at an MTU of 1,500, and does it at twice its load?**
One machine has no tunnel, and no path that drops what is too large. The scenario's ten machines of 4 cores are the fewest that it runs on.

It ran 5782fb59. **No promise broke,** with 129 matches live and all 12.6 million of the players' datagrams on the network. All 261 results were read back, the longest gap was 335 ms, and no move was needless.
It missed one term: its hosts were gray for 25% of the time. 99.42% of frames were on time, under the service level's 99.9. The run at twice the load was void, since I started it before two machines had ended the first.

## The second question, for 20 machines

A displaced match now [goes back to the relay that it prefers](../docs/mesh.md), and a wavering queue no longer drives a trunk's rate down. Those were the two heaviest causes in [the last regions](tried-again-moves.md).
**Does a region now hold, at the launch's load or at half of it?** Only real tunnels have that queue at 40,000 packets a second, and `region.toml`'s 20 machines are the fewest that make a region.

It ran 7a2740b0 on Zen 4s. **Neither held.** Every result was read back, and the only broken promises were slow resumptions.

| | Full load | Half load |
|---|---|---|
| Live matches, of those asked for | 7,282 of 9,532 | 4,794 of 4,766 and the surge |
| Gray machine-seconds; cores that the hosts took, of 160 | 42%; 25 | 59%; 34 |
| Busy cores | 103 | 76 |
| Needless moves; of those, for `line` | 3,219; 2,910 | 711; 617 |
| Waits of a second on sound machines | 2,353 | 678 |
| Resumptions of over a second | 59 | 274 |
| The largest summary, kB | 188 | 165 |

## The third question, for 20 machines

The half load is far worse than it was on 0aa5f055, but its hosts were gray three times as long. **Is that the hosts, or the new rules?** Only both builds in turn on the same machines can tell.

These were Zen 5s, and each figure is one run. **It was mostly the hosts.** But the new rules are not shown to be better at half load.

| | Half load, 5782fb59† | Half load, 1fa0721e | Full load, 1fa0721e |
|---|---|---|---|
| Live matches | 4,582 | 4,823 | **9,645**, all that were asked for |
| Gray machine-seconds | 32% | 31% | 20% |
| Resumptions of over a second | None | None | 85 |
| Waits of a second on sound machines | 2 | 48 | 377 |
| Needless moves | 2 | 26 | 866, of which 775 for `line` |
| Takeovers | 2,228 | 3,574 | 4,158 |
| Frames on time | 91% | 83% | 61% |
| Time in matches that another machine founded | 35% | 33% | 35% |
| `own_late_pct` on sound machines | 0.03 | 0.03 | 0.11 |

† One machine was still ending the run before, so this is 19 machines with 19 parts' load.

It is the first region to carry the launch's whole load, with 95 of 160 cores busy: 59%, where the plan allows 60. It still did not hold.

## The fourth question, for 256 machines

By the plan, the launch is tried only once a region holds, and none has. On these hosts none can, since every run so far was gray for over 5% of the time.
But the owner also asks for a table of where the time goes **at full size**, and the last run of that size was before this round. A region now carries its share of the load, and the bill fits on the fastest machines.
**Do 120,000 matches stay live at 48 sites through the death of the busiest, is every result read back, and where does the time go?** Only 256 machines carry that load. It is run once, to its end, and is expected to miss the terms.

It ran d094e38d, untrained, on Zen 3s or 4s, for 477 core-hours. The eight regions had the mean measured round trip between each two, of 60 to 431 ms, and 19 to 44 ms inside. Three regions' own means were 65 to 118 ms, and I capped them at 44, since a region's one figure also applies inside each site.

**It collapsed, and far worse than I expected.** I had guessed that it would look like the region on Zen 4s: a quarter of the load refused, and some thousands of long waits.

| | This run | [The last of this size](the-launch-again.md), on faster machines |
|---|---|---|
| Mean live matches, of those asked for | 72,784 of 122,000 | 108,619 of 107,520 and the surge |
| Results read back | 189,149 of 189,154 | All 229,160 |
| Takeovers | 849,455 | About 16,600 |
| Slow resumptions | Over 2,126, since 12 summaries lost some moves | 126 |
| Frames that seemed to lack an acknowledged input | 14 | None |
| Waits of a second; the longest | 1.2 million; 182 s | 163,395; 43 s |
| `own_late_pct` | 8.1 | 0.13 |
| Busy cores; stolen | 1,415; 207 | 1,456 |
| Packets a second | 8.7 million | 8.1 million |

The storm was already on when the warm-up ended, with 90,400 matches live, 4,900 takeovers a second, and 2.5 standbys for each match. No fault had yet struck. It went on at 63,000 matches.
[The storm](the-storm-at-full-size.md) and [the convictions](what-the-full-launch-convicted.md) have entries of their own, and [the table](where-the-time-goes.md#at-full-size) is with the others.

**What I would do differently.** The plan's gate was right that the run would miss, but no region had shown this storm, so only the full size could find it. I should have looked at the load after the warm-up, when 300 core-hours could still have been saved, though the table needed the ending.
The same machines should also have run 0.7.0. The budget had no room for that, so the run alone cannot say whether the machines or this round's changes made the difference. A small version of the collapse strikes 0.7.0's relays too.
