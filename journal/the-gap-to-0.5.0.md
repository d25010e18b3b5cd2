# The gap to 0.5.0

**Problem.** A busy core did [0.86 to 0.89 of 0.5.0's work](density-beside-0.5.0.md) on Skyline Brawl, though a tick's [instructions were level](once-for-a-match.md). **The gap is found, and mostly not closed.**

## Where it is

Both builds played a full house without its kill, one after the other, on a busy Zen 5. `perf` sampled the relays' four whole cores for 5 s. Figures are percent of a core, from one run each.
On sockets 960 matches were asked for, so the relays were refusing all the while. On AF_XDP all 440 fitted.

| | Sockets: 0.5.0, 100 a core | Now, 97 | AF_XDP: 0.5.0, 110 | Now, 110 |
|---|---|---|---|---|
| The shard in the kernel | 35.9 | 38.8 | 2.6 | 4.0 |
| The shard's own code and libraries | 16.1 | 16.4 | 17.9 | 16.6 |
| The games' process | | 5.4 | | 5.1 |
| The veth's receiving | | | 11.1 | 10.8 |
| The API | 4.9 | 7.0 | 0.7 | 1.0 |
| The control thread | 2.3 | 2.6 | 1.7 | 2.4 |

- **The process boundary is most of it.** The child takes 5 points, of which the game's steps are 0.8. The shard saves little by losing them, since it writes jobs and reads answers instead. Its context switches add about one more.
- The child's other time is spread over first touches: hashing a state before use (0.7), finding the match's slot (0.5), reading ticks (0.3) and wiping the stack (0.2). A count of instructions sees none of those misses.
- **The API had been moved to `-O1`** to save compiling, on the belief that its time went to libraries. Its JSON library is all headers.
- Nothing in the kernel's sending stands out: its largest entry is 1.4.
- Admission makes a dearer match a little dearer still. Past 0.5% of a thread a game starts to count as heavy, and one thread with Brawl at 0.62% had a limit of 69%, not 74%. That was left, since to move it would shrink the reserve.

## What each change gained

A relay chose a variant at random for each tick, for 30 s. The table has each relay's time in its shard's turns, with the child and the sending but not the reading, over the unchanged code's.

| Variant | Four relays | Kept |
|---|---|---|
| No fetching ahead between frames | 1.009, 1.016, 1.003, 1.011 | No |
| Fetch ahead after each frame is sealed, not before | 0.989, 1.010, 0.995, 1.004 | No |
| Fetch the links' heads as the match's frames begin | 0.985, 0.999, 0.990, 0.998 | |
| That, and read the link before fetching ahead | 0.978, 0.989, 0.987, 0.996 | Yes |

The API at `-O3` took 2.6 points outside the kernel, against 4.3. That run's untouched threads were a fifth quicker too, so the gain is about one point, and only while a mesh is refusing. It adds about 40 CPU-seconds to a build.
The control plane at `-O3` took twice as long to compile, for at most half a point, and was not run.

## Not built

- Looking up all of a batch's slots before its first job might save the child 1% of a relay. It would have to read labels before their checksums, or check a job before an earlier game could damage it.
- A hand-over that notifies and blocks in one system call would save one context switch of three.
