# Keeping time on a full core

**Problem.** [Survivors ran at 63 to 75%](where-the-time-goes.md), and the aim was 85% with 99.9% of frames on time. **That was not reached.** The limit went from 74 to 84%, and on sockets from about 66.
Two quiet runs held at that limit, with survivors at 60 to 69% on average. At 88% none held. Later runs missed, and [the limit is now 76%](limits-that-hold.md).

**Method.** A full house: four relays on a core each, over-asked, and the busiest dies. Two ran side by side on a 32-core virtual machine, one on sockets and one on AF_XDP.
A throwaway build wrote down each turn's parts. *Busy* is the shard's own figure, from 2 to 11 s after the kill. Each row is one run, and other work made the tick cheaper from one group to the next, so compare *busy* and not matches.
Runs in which the host took over 1% are void: 15 of 44, none of which held. They are left out.

| Scheduler | Limit, % | Sockets: a paid core; busy; on time; gap p99; whole p99 | AF_XDP |
|---|---|---|---|
| As it was | 74 | 75; not traced; 99.97; 175; 839 | 102; not traced; 99.93; 188; 818 |
| The prototype, with seats in turn | 90† | 80; 66 to 69; 99.99; 216; **1,227** | 142; 73 to 80; 99.36; 398; **1,630** |
| The same, seats 2 or 3 ms apart | 97† | 99; 78 to 80; 99.60; 189; 929 | 162; 73 to 82; 86.27; 320; 2,236 |
| Without seats in turn | 90† | 86; 71 to 75; 99.92; 172; 890 | 134; 68 to 73; 99.92; 284; 929 |
| | 97† | 97; 76 to 77; 99.74; 193; 872 | 166; 82 to 84; 88.38; 360; 1,046 |
| Second form | 97 | 96; 88 to 90; 97.20; 244; 961 | |
| Second form, losses noticed in 100 ms | 84 | 96; 70 to 75; 99.46; 174; 816 | |
| | 88 | 98; 75 to 77; 99.84; 205; 736 | 149; 67 to 71; 99.64; 273; 876 |
| | 88 | 101; 69 to 72; 99.74; 200; 717 | 154; 71 to 75; 99.70; 257; 821 |
| | 88 | 103; 70 to 76; 99.87; 209; 784 | `card`: 173; 70 to 72; 99.16; 286; 1,028 |
| | 92 | | 168; 74 to 86; 99.47; 342; 830 |
| | 92 | | 174; 76 to 86; 90.27; 418; 869 |
| Last form, resuming matches yield | 88 | 98; 91 to 93; 98.54; 262; 812 | 150; 84 to 91; 89.21; 273; 762 |
| **Last form, kept** | **84** | **94; 65 to 68; 99.98; 161; 718** | **151; 60 to 69; 99.94; 187; 723** |
| The same, unsettled matches start by 0.9 ms | 84 | 92; 68 to 77; 99.55; 171; 838 | |
| Last form | 80 | | 128; 61 to 66; 99.50; 223; 831 |

† On sockets a match then counted as half heavy, so the real limit was about 75 or 80%.

No run had a violation. The last two rows missed with 0.5 and 0.7% taken by the host, so the kept limit holds only on a quiet one.

## What limits it

- **The machine's speed.** With its matches fixed and nothing taken by the host, one survivor was 64 to 83% busy from one 0.75 s to the next, and another 70 to 96%. Frames were late where that passed about 90%, and hardly elsewhere.
  A real-time thread leaves a sixteenth to others, and waking takes 2 to 5%. So a mean of 85% needs a core whose speed varies by under a tenth, and these vary by a fifth.
  The cost at admission decides the rest: at one limit survivors ran at 70% in one run and 92% in another.
- **Regrouping.** A profile of 120 matches put replacing a seat at about 1 ms over the relays concerned, most of it 0.5 to 0.7 s after the kill. A fifth is the handshakes' hashing, and the rest is spread thin.
  At 88% this is where most runs missed: matches with no seat on the dead relay were late with the others.

## What changed

| Rule | Why |
|---|---|
| Every frame that is put off waits for spare time, and else goes first on its next beat | It was overdue after 10 ms, and then had a hand-over of its own. Going first spreads the skipped frames over all matches |
| Where reading alone takes over 3 ms, it still waits only 10 | With 50, a story at 87% busy lost 13 frames of 60 that cost nothing to make |
| Matches short of a seat come last, and keep clear of the next beat | The prototype ran them among the others once they had been put off |
| They make way for taking office, and not for all overdue work | Their own late frames were overdue, so they made way for themselves |
| A new authority yields to none for 150 ms | Its players are still waiting |
| Overdue work takes up to a millisecond a turn, and an equal share only when 50 ms overdue | A share of 3 ms made the next beat late |
| A standby's replay waits for longer | It is the only work that can sit out a slow spell |
| Matches are slowed only above 93% busy with a fifth of frames late, and down to 90% | Slowing makes half of a match's frames late, and the scheduler skips fewer |
| Second paths go at 92%, not 81 | Or survivors would have paid for the new limit with them |
| A late control thread gets a quarter of the core before the shard leaves real time | Two saturated runs, both void, had left it for 5 s. None of the next 18 that were not void did |
| A match is heavy from 0.8% of a thread, not 0.5 | Skyline Brawl on sockets was half heavy |

These were not measured one by one on real relays: runs of one build differ by more than any of them.

On [simulated time](simulated-house.md), with 48 matches a core at weight 4, a kill, and then 3 s of dearer work. Frames on time in that spell, for seeds 1 to 4:

| Work costs | Before | After |
|---|---|---|
| 2.2 times | 92.4, 80.2, 99.1, 98.8 | 98.0, 97.3, 99.8, 99.9 |
| 2.5 times | 73.1, 67.5, 84.1, 72.8 | 74.6, 81.5, 91.9, 99.0 |

CI holds seed 2 of the first row to 95%. **With 66 a core and weight 6 the new build was worse** in all four pairs: 99.8, 99.6, 97.6 and 89.0%, against 99.95, 99.7, 99.0 and 97.3, at 1.6 and 1.75 times.
Its busiest survivor was mostly 9 to 12 points busier there, probably because a higher limit spills fewer matches from the most wanted site. So a half-full mesh is less even than it was.

## Tried and not kept

| Try | Result |
|---|---|
| [Seats in turn](tried/seats-in-turn.patch) | Matches were whole 0.3 to 0.7 s later, and lateness ran past the first second |
| Noticing a lost seat in 100 ms, not 200 | Whole up to 0.1 s sooner, but the storm was denser: 1,100 to 3,100 late frames in it on AF_XDP, against 200 to 900 |
| A whole beat in one batch; frames that linger for 2.4 ms, not 3.2 | Nothing that showed |
| Heavy games at 82%, and 70% when new | Crates 38 a core with 99.63 and 99.08% on time, Breach 26 with 99.72. At 92 and 82%, in a void run, Crates got dearer and collapsed. They have 75 and 65%, which was not run |
| Fewer wake-ups | A full shard takes 480 to 630 turns a second for 480 beats, so there are few to save. System calls were not worked on |

## The burst

`scenarios/burst.toml` on AF_XDP admitted 910, 905 and 1,002 of 2,200, the last with higher limits. Starts took 6.3 to 7 s at p99. A match cost 1.0 to 1.1% of a thread there, beside the bots and with 16% spent waiting for a core.
The 12 threads outside London can take them all only at 0.53%, so [those refusals are still true](false-refusals.md#the-burst-does-not-fit), and the slow starts are requests that wait and would otherwise be refused.

Without waves the median start fell from 1.8 to 0.6 s, and no more were admitted. But waves do not only wait for a cost. They leave room for the seats that neighbours are founding at the same moment.
On the mock mesh, with no waves for a known game, a link was booked to 99%, and survivors to 79% where 77 is allowed. [Shorter waves](tried/shorter-waves-for-a-known-game.patch), of 200, 300 or 400 ms for 500, still overbooked the neighbours of a large site.
Room would have to be granted by its owner, and not read from beacons.

**F1590, [since mended](F1590-thinning-outlives-its-cause.md).** Once a shard on AF_XDP slows its matches, they can stay slowed for seconds with 40% of frames late, where at 97 to 99% busy the scheduler alone had 7 to 10% late. Frames are cheap there, so slowing saves little.
It was seen only at limits of 88% and more.
