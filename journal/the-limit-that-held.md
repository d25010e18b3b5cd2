# The limit that held, and what collapses on `card`

**Problem.** A full mesh missed 99.9% of frames on time in about half of the trials with a relay's death (F1582), and two on `card` had only 73 and 96%.
[Limits of 82, 75 and 65%](reading-only-sorts.md#the-limits-stay-at-76-70-and-60) had held in seven runs of eight, against five. I landed them (e89cd95f), measured them, and **went back to 76, 70 and 60%** (869aa3c3).
Seven against five was chance. The simulated house had said so: its frames on time after the kill fell from 99.83 and 99.95% to 99.60 and 99.75.

**Method.** [A throwaway build](tried/trace-the-books.patch) of 7a2740b0, untrained, took its limit from the environment and wrote down each thread's books ten times a second.
Full houses of Skyline Brawl ran on two 32-core EPYC virtual machines, mostly two side by side. Each entry is a run's matches a paid core, and its % on time. Bold runs missed. No run had a violation.

| The second machine | 82% | 76% | 70% | 64% |
|---|---|---|---|---|
| Sockets | 103 99.96; 104 100 | 95 100; 97 100 | | |
| AF_XDP on a veth | 141 99.98; **149 99.70** | 127 99.93; 138 99.96 | 119 99.97; 115 99.93 | |
| `card` | **148 99.71** | 137 99.92; 132 99.97; 141 99.94 | **120 99.90**; **125 99.12**; **136 99.82**; 130 99.97 | 113 99.97; **126 99.87** |

The host took at most 0.3% there. On the first machine 11 of 15 runs were void, with 1.7 to 13% taken. The other four were all on `card` at 82%: **163 94.69, 159 91.83,** 158 99.95, and **166 95.27** without [the cure for forks](forks-in-a-takeover.md).
Of the void ones, two on sockets held, six had 94 to 99.9%, one on `card` at 76% had 99.89, and two on AF_XDP had 6 and 7%.

- **76% held seven times of seven, and that is partly luck,** since lower limits missed in four runs of eight. F1582 is not cured.
- **82% admits 7 to 9% more.** It held on sockets, and in two runs of seven on AF_XDP.
- The heavy limits were not run again. Two runs had been their only evidence, so they went back too.

## Why frames were late

| When | What the books showed | Does the limit help? |
|---|---|---|
| From 0.2 to 1.2 s after the death | With 190 to 230 matches, a survivor is saturated for the whole second: by the takeovers, and from 0.6 s by new seats. With fewer it has two peaks, and rests between them | Yes. At 82% on AF_XDP the worst survivor had 1,200 to 7,000 late ticks there, and at 76% 1,200 to 2,500 |
| At any time, for 0.1 to 0.3 s | One thread loses 100 to 1,400 ticks while it is 50 to 86% busy. The allowance for a whole run is about 150 | No. These made the misses at 70 and 64%, together with the first second |
| For 2 s, seconds after the death | See below | Yes |

Some of the short spells, of 65 and 112 ticks, came during a probe of the link. Probes were otherwise not traced.

## The collapse on `card`

It came three times on a quiet host, with the bots on time and no limit found on any link. **Admission's estimate was right on average, and one core ran a quarter slower than another.**
In one run two survivors led 214 and 220 matches. One was 67% busy and the other 87 to 91%, at 0.30 and 0.38% of a core for a match, where both had measured 0.31 to 0.32 before the death.
The slower one then spent 1.9 s at 100%, slowed all its matches, and had 12,300 late ticks. Which core is slow changes within seconds, so it is probably what the host runs beside it. That cannot be seen from inside.

On that machine survivors on sockets ran well under their books, and on `card` they reached them. So the same limit leaves `card` less margin.
The two earlier runs were at 76%, on a machine whose speed swung twofold. They fit this cause, but were not traced, and a swing that large would do it again.

**A wrong guess, though a real effect (F1940).** With relays and bots on the same four cores, `card` had 93.7% on time while its survivors were 55% busy. The bots had run 0.4 s late, all round trips rose, and each relay thinned its frames for a second, as for a full link.
On loopback the same lateness thinned nothing, since a relay whose trunks share its players' address asks the trunks too. With `--medium` the addresses differ. The report says `lab.kept_up: false` in such a run, and the relay is right by what it can see, so nothing was changed.
