# The region again

**The questions,** which one machine cannot answer, since it has no tunnels and carries a fifth of a region's load:

1. [The last region](one-region.md) cost half as much again as its estimate. Were its machines slower, or its relays? Only both builds on the same machines can tell.
2. Where does a real machine's time go at the launch's load, by thread and by function? Wake-ups and tunnels cost differently there.
3. Do the launch's terms hold once the rules that moved matches needlessly are mended?

The smallest cluster that answers is still `region.toml`'s 20 machines of 8 cores. It is borrowed for each build, and given back between them.

## The answers

**No region held, so the launch was not tried.** The first two clusters, of Zen 4s, took 53 core-hours, with one round trip of 20 ms and untrained builds. Each figure is one run. Every result was read back.

**1. The relay is no slower than 0.7.0's, and no faster.** At half the load with no faults, for 25 s, one after the other:

| | 0.7.0 | 71acd346 |
|---|---|---|
| Matches for a relay's busy core | 137 | 131 |
| Busy cores in all, for 4,760 matches | 75 | 77 |
| Taken by the hosts; gray machine-seconds | 21%; 36% | 21%; 53% |
| Handoffs; takeovers | 62; 0 | 1,137; 146 |

So the last estimate was wrong about the machines. But our own rules moved 18 times as many matches as 0.7.0's, on hosts that were somewhat worse.

**2. A full, sound machine** gave 42% of its cores to its seven match threads, 6% to games, 30% to bots and about 10% to its tunnel. No function had over 4% of the match threads' time.
Each of those threads slept 2,000 to 2,800 times a second. Hosts took about 20% at half load and 10% at full load, so I guessed that they charge for waking. That is not shown.

**3. Stricter rules stopped most moves, until [they had to be eased](#with-the-promised-second-restored). The overload stayed.**

| | Full load, 71acd346 | Full load, 98fe0472† | Half load, 98fe0472 |
|---|---|---|---|
| Live matches, of those asked for | 7,456 of 9,532 | 8,709 of 9,055 | 4,819 of 4,766 and the surge |
| Gray machine-seconds; 5% are allowed | 28% | 27% | 47% |
| Needless moves | 22,056 | 1,351 | 5 |
| Matches that moved over twice for a fault | 5,685 | 45 | 2 |
| Waits of a second on sound machines | 18,924 | 7,988 | 4 |
| The longest on a gray machine's own wires | 26 s | 27 s | 15 s |
| Broken promises, all slow resumptions | 697 | 151 | None |
| Gap at a takeover: median, p99, longest | 0.9, 7.9, 14 s | 0.5, 6.9, 10 s | 0.2, 1.0, 3.3 s |
| Packets after a fault, over health | Up to 1.02 | Up to 1.12 | Up to 0.99 |
| Spells of gray in which a machine kept its seats | 12 | 12 | 23 |
| `own_late_pct` on sound machines | 4.2 | 1.6 | 0.07 |
| Busy cores, of 160 | 112 | 110, of 152 | 75 |
| The largest summary, kB; 250 can be fetched | 464 | 442 | 128 |

† One machine never started, since I had left too little time after the run before. So this is 19 machines with 19 parts' load, and a site with one relay.

The first of these showed the loop. A machine that sheds a match still carries its players, through its entry relay and its tunnel, so it is hardly relieved and the match costs about twice as much.
Its heirs fill, their tunnels queue, and they shed too. [A match now leaves only for an heir that is better off](an-heir-that-is-better-off.md). At half load the last region had 572 needless moves.

**The bill** is 72% of the cores at 458 matches a machine, with a tenth more taken by hosts and a quarter of the frames not sent. It must be under 60% with all of them. At half load it is 47%, as it was for 0.7.0.
With half of the machine-seconds gray, no rule that spares two thirds of a neighbourhood can empty every gray machine. These hosts cannot pass the terms, whatever the relays do.

## With the promised second restored

98fe0472's rules [broke the promised second](an-heir-that-is-better-off.md#it-broke-the-promised-second-f1831-f1850), so a match may again leave a broken or stuck line for any heir. Did the needless moves come back? A third cluster, of Zen 3s, ran 0aa5f055 at half load for 16 core-hours.

| Half load | 33d6e13d, Zen 3 | 98fe0472, Zen 4 | 0aa5f055, Zen 3 |
|---|---|---|---|
| Gray machine-seconds | 14% | 47% | 20% |
| Needless moves | 572, all `placement` | 5 | **482**, of which 477 `line` |
| Matches that moved over twice for a fault | 532 | 2 | 30 |
| Waits of a second on sound machines | 3 | 4 | **30** |
| Resumptions that broke the promise | None | None | **10**, of up to 1.5 s |
| The longest wait on a gray machine's own wires | 50 s | 15 s | 46 s |
| Packets after a fault, over health | Up to 1.42 | Up to 0.99 | Up to 1.03 |

**They did, or these machines' tunnels lose more.** One run cannot tell which. And the figure of 5 was flattered: with half of the machines gray, few moves were between two sound ones. Of the 50 moves that the report lists, 39 left one machine within ten seconds.
A machine's bad second and a line that stays broken still look the same for as long as the promise lets a match wait. [A second person's reading](tried-again-moves.md) of the earlier records has the other causes, by weight.
