# A takeover waited for children that it did not need (F1731)

**Problem.** Taking office held a thread for up to 8 ms now and then, "probably while a new child starts". [A trace](tried/trace-the-books.patch) of each taking of office, and of each child's start, confirmed that: the long ones came with a start, and the others took 0.1 to 0.3 ms.

**Cause.** The mean time of a job decides how many matches share a child, and whether a child serves four beats or one. Each job replaced a sixteenth of that mean, so on a busy thread it covered about 3 ms.
A takeover's first jobs step a whole window, and are long. After a few of them the game looked heavy, so each next inherited match needed a child for its own beat, and the thread waited for the fork. Those children then stayed, as further hand-overs.

**Cure (7a2740b0).** The mean covers 16 jobs for each of the thread's seats, which is about a second. It starts from 16 jobs and widens, or a cold thread with many standbys would put 128 heavy matches in one child.

| Option | Why not |
|---|---|
| Keep a spare shared child | It would cover one fork of a survivor's eight, and costs a process for each thread and build |
| Put the match in any running child | It would pass the bound on what one fault restores |

## What it gains by itself

Four relays and their bots shared four cores of a Xeon, on a busy machine, and the busiest relay was killed. One program ran with the old mean and the new in turn, three times each.

| | A step of 25 µs, 200 matches: before | After | 10 µs, 300 matches: before | After |
|---|---|---|---|---|
| Children started in the takeover | 22, 24, 22 | 0, 0, 0 | 5, 6, 6 | 0, 0, 0 |
| The longest taking of office, ms | 9.7, 10.3, 6.4 | 0.4, 0.4, 1.1 | 8.8, 5.7, 10.2 | 1.0, 0.3, 0.3 |
| From the first to the last, ms | 79, 77, 55 | 22, 26, 27 | 42, 41, 50 | 29, 18, 19 |
| Frames' gap at p99, ms | 192, 199, 165 | 135, 138, 138 | 152, 154, 164 | 138, 128, 133 |
| The gap at p99, ms | 219, 199, 203 | 152, 169, 152 | 239, 227, 176 | 193, 220, 242 |
| Frames on time, % | 99.50, 99.78, 99.85 | 99.97, 100, 100 | 99.82, 99.93, 99.81 | 100, 99.99, 100 |

Five earlier pairs, with a mean that did not start narrow, looked the same but for one run of the new mean. Its frames' gap was 228 ms at the median and 320 at p99, though all took office within 16 ms. The death was noticed late, and why was not traced.
The gap at 10 µs did not fall with the frames'. It also waits for confirmation, which a stalled player delays.

In full houses of Skyline Brawl on `card`, two runs with the old mean started 3 and 5 children in the takeover. Of 32 houses with the new mean, one started one.

## Left

- **A step of 70 µs gained nothing** (2 to 4 starts either way). Its children serve one beat each, and a survivor with few matches has none yet for some beats.
- **A full child still needs a fork,** once for every 128 seats.
- **Crates** takes 1.2 to 2.3 ms for each taking of office, with no fork.
- **The gap in a full house** was 166 to 244 ms at p99 at the limit of 76%, and under 200 in two runs of seven.
