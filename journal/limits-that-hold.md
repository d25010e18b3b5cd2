# Limits that hold

**Problem.** [The limits of 84%, and 75 and 65% for heavy games,](keeping-time-on-a-full-core.md) admitted more than kept 99.9% of frames on time. **They are now 76, 70 and 60%.** Crates on AF_XDP also needs shorter batches, which are in only in part.

Each entry is one full house on a quiet machine, two side by side: matches a paid core, and % on time. Bold ones missed.

| | 0.7.0 | 3152d373 |
|---|---|---|
| Sockets | 78, 72, 80, all 99.99 | 100 99.96; **101 99.88; 92 99.65** |
| AF_XDP | **106 98.57; 107 99.66; 120 99.64** | **159 99.75; 157 99.40; 133 99.02** |
| Crates, AF_XDP | 26 99.91; **31 99.74**; 27 99.91 | **34 99.28; 33 98.52; 32 99.59** |
| Breach, AF_XDP | 23 to 27 | 34, 32, 30, all held |

A throwaway build of 33d6e13d took its settings from the environment, and counted late frames by cause. The host took 0.1% at most.
Unless a row says otherwise, a batch and a replay job take up to 1 ms, and frames linger for up to 3.2 ms.

| Game | Limit, % | Other settings | Runs |
|---|---|---|---|
| Brawl, sockets | 81 | | 97 99.97 |
| | 78 | | **83 99.87**; 91 99.97; 93 99.98 |
| | 76 | Batches of 0.3 ms | 85 99.94; 89 99.96; 84 99.98 |
| | 74 | | 83 99.97; 91 99.99 |
| Brawl, AF_XDP | 78 | | 137 99.94 |
| | 78 | Lingering 2.4 ms | 125 99.95 |
| | 76 | Batches of 0.3 ms | 126 99.93; **143 99.89**; 134 99.92; 135 99.93 |
| | 75 | No lingering | **123 99.82** |
| | 75 | Matches short of a seat start by 3 ms, not 1.7 | **140 99.35** |
| | 72 | | 132 99.93; 143 99.91 |
| Breach, AF_XDP | 76 | | 37 100.00 |
| | 76 | Batches of 0.3 ms | 37 99.93 |
| Crates, AF_XDP | 75, 65 | | **37 98.94** |
| | | Jobs of 0.25 ms | **38 99.36** |
| | | No lingering | **37 99.71** |
| | | Batches of 0.3 ms | 35 99.94 |
| | | All three | **31 99.79** |
| | 70, 60 | Batches of 0.3 ms | 33 99.96; 33 99.93; 28 99.93 |
| | 66, 56 | | **28 99.69** |
| | | Jobs of 0.25 ms | **28 99.88** |
| | | No lingering | **30 99.89** |
| | | Batches of 0.3 ms | 30 99.93; 31 99.94; 27 99.94 |
| | | Those batches and jobs | 30 99.94 |
| | | All three | 28 99.91 |
| | | Yielding matches start by 3.5 and 3 ms | **32 99.59** |
| | 60, 50 | | **29 99.71** |
| Crates, sockets | 66, 56 | Batches of 0.3 ms | 28 99.95 |

**F1580: long batches made Crates late.** No frame leaves while a batch is stepped, so those that lingered from the beat before overstayed. From 2 to 11 s after the kill, 84 to 141 frames did so with the usual settings, and 1 to 26 with short batches.
With short batches Crates held in 10 runs of 11, and with long ones in none of 8, whatever the limit.

Light games showed no gain from them, and pay a hand-over for each batch. So in [the patch](tried/short-batches-for-heavy-matches.patch) only a match whose tick costs over 100 µs ends one early. The runs above had short batches for every match: that threshold was not itself measured.
With it, `SimulatedHouse.ASpellThatFillsItsThreadsCostsFewFrames` had 91% on time where it asks for 95. Whether the patch is the cause is not known.

**F1582, [since traced](reading-only-sorts.md).** Nearly all of a light game's late frames fall within two seconds of the kill, in matches that are short of a seat and yield. Survivors were then 56 to 77% busy.
So regrouping sets the limit, and AF_XDP's margin is thin at any limit from 72 to 78%. Letting those matches start later made it worse.

## What landed

Without the patch that test passes, so the patch was its cause. a7515b40 therefore shortens a heavy batch only while frames are lingering, which is the case that was traced. The simulator has no lingering, so no test covers it.

**It did not make Crates hold,** and 76% holds less often than the runs above suggested. [The last runs](where-the-time-goes.md#after-the-first-speed-work) had Crates at 99.65 to 99.86%, where shortening every batch had 99.93 and more.
So frames probably also wait behind long batches when none lingers yet. The whole patch is the better cure, once its cost in a slow spell is understood.
