# A pause on narrow links, again

**Problem.** Four relays play 160 matches, each link is limited to 1.25 times the busiest's traffic, and one relay is paused for 2 s. That met its bounds in one run of five,
and moved more matches than 0.5.0 ([density-beside-0.5.0.md](density-beside-0.5.0.md)). All runs below were on a shared machine, most of them two at a time on six cores each.

## A herd on the relay that came back

It had led 42 matches, and was sent 58. Its own took 1.4 s to cross the full links, so its first claim on its room, of 2 s, ended while it still seemed to have plenty. All three heirs then sent it
a round of their own, though they were about to have room again. It thinned frames for 2 s, and sent 17 away. The claim now lasts 4 s.

## A stall as all matches end

This one was in 0.5.0 too. The last tick is confirmed only once the standbys have taken the outcome, which needs several round trips. Meanwhile the matches that had ended first sent each player 857 bytes of outcome,
or 340 kB from a relay with under 1 MB a second to spare. The others went on repeating their last frame 60 times a second, so the queue stood, and they waited 300 ms.

Such a repeat now goes every third tick, unless it has news.

| Over the 160 matches, in ms, in two runs each | Before | After |
|---|---|---|
| The median player's longest wait for one of the last ticks: median | 81, 116 | 55, 57 |
| The third worst | 280, 259 | 140, 164 |
| From the last tick to the result: median | 271, 273 | 192, 192 |

## What each gained

| On the usual seed | Runs that held | Moves a match (at most 0.75) | Frames a second missing (4) | Later traffic over steady (1.2) | Runs with a shared stall at the end |
|---|---|---|---|---|---|
| 0.5.0 | 1 of 1 | 0.66 | 3.0 | 1.18 | 0 |
| Before | 0 of 1 | 0.75 | 3.8 | 1.17 | 1 |
| The longer claim | 0 of 1 | 0.54 | 3.4 | 1.15 | 1 |
| **And fewer repeats** | 5 of 6 | 0.49 to 0.53 | 3.1 to 3.5, and **4.6** | 1.10 to 1.19, and **1.23** | 0 |
| And a link counts as pressed from 85%, not 70% | 2 of 4 | 0.49 to 0.59 | 3.3 to 3.6, and **4.2** | 1.16 to 1.18, and **1.22** | 1 |

The build in bold missed on a second seed, with a later traffic of 1.21, where 0.5.0 had 1.06. It held on a third, and in two runs with a dip in place of the pause.

The last row was a wrong guess, and is on the branch `spill-link-pressed`. I thought that the returned relay stopped taking its matches back too soon, but in most runs nearly all were home already.

## What is left

- **F620.** The later traffic is padding. A link that carries under 60% of what it once did is probed every 0.7 s for the first 16 s, and then ever less often, even if all its traffic fits. Each probe fills it for a moment.
  Whether a link falls under that 60% depends on what its last probe happened to prove. Probing less would keep matches away for over 2 s after such a fault has ended, so it stays.
- **F621.** When all matches end at once on such links, a few wired players still wait 250 to 340 ms for their last tick.
- In the run that missed 4.6 frames, the matches came home 2.5 s later than usual. That was not traced.
