# Reading, trunks and pinning, tried again

Somebody who had not written this round's speed changes read them, and ran 85 trials on real relays with the checker on, many of them beside the round's starting build.
They checked 73 million inputs. No input lost its window, and no deterministic game got a wrong answer. Two things had got worse.

The machine was very busy, and a lone run says little: the first lone pair had 95.4% of frames on time against 99.9%, and that vanished when both builds ran at once.
So the comparisons below ran at the same time on different cores, and swapped cores between pairs, unless they say otherwise.

## Staying pinned made a full relay late (F1840)

Fifty matches were pinned to one relay, with steps of 35 µs and three players in each who came 130, 138 and 145 ms late. There were three sites with an entry relay each, so six threads in real time shared four cores with the lab.
The relay was paused, killed and drained, and half its players reconnected.

| Build | Frames on time, % | Results checked, % |
|---|---|---|
| The round's start | 94.3, 88.8, 97.0, 95.4 | 88, 100, 98, 100 |
| With threads that stay pinned | 86.0, 85.9, 86.8, 83.8, 87.3, 86.1 | 0, 7, 4, 0, 5, 2 |
| The same, with that one line off | 95.1, 96.7, 89.8, 96.3 | 30, 12, 7, 73 |

In the three pairs that differed by that line alone, the unpinned side was always the better. A likely cause is that a pinned thread cannot wake on a free core, is freed only after it has been late, and is pinned again by its next batch. That was not traced.
The bots were also later beside pinned threads, which lengthened their lead and so their verdicts by up to 10 ms.
Without entry relays the result was mixed: the one pair had 90.9% on time pinned and 82.7% unpinned, with verdicts at 35.5 and 26.1 ms. On eight cores, one run each, all builds had 98.4 to 99.0%.

The pinning had saved 1.7% of a relay, and [was taken out](one-stall-cost-three-seconds.md). My first suspect had been the new order of mail and frames, which was wrong.

## Fewer results are still checked at that load (F1841)

The last row is still well below the first. A thread gives up its standbys' replay once it has been 65% busy and late for 400 ms, and one such spell leaves every match unchecked, so a little more work has a large effect.
On eight cores the start and the unpinned build both checked 100%, and the pinned one 14%. Without entry relays all builds checked 100%.

The cause is not isolated. Trunks carry a third more bytes where three of ten players keep coming late through entry relays: 117,000 a match-second against 86,000. With one jittery player it is 2 to 4% more, and with none it is the same.
A build from before the change to reading has those bytes too. That points to the frames of their own that held-back players get, but no run had the fair window alone turned off.

## Verdicts through entry relays are no later

The one pair with 28 ms against 20 followed the lead, which clients lengthen when the lab is late. These are a wired player's median verdicts beyond the base round trips, in ms.

| Load | Start | Now |
|---|---|---|
| That same rehearsal, 300 matches | 21.7, 20.5 | 18.2, 19.8 |
| 60 matches, with a jittery player, on a busy machine | 27.6, 36.2 | 27.3, 36.4 |
| 60 matches, without one | 19.9, 19.8 | 18.4, 18.4 |
| 12 matches | 17.1, 13.2 | 13.9, 13.3 |

Less the lead, the rehearsal's are 9.9 and 10.0 before, and 10.7 and 10.3 now.

## What held

- **Late players** went through kills, crashes, pauses and drains, directly and by entry relays, on sockets and AF_XDP. In four light pairs those 145 ms late kept 99.7 to 99.8% of their ticks, against 97.9 to 99.97%.
  They were 0.2 points worse in two pairs, and better in two. The checker convicted none of these.
- **Failover gaps** in those pairs had medians of 95 to 101 ms, against 96 to 106, and a worst of 146 against 149. With four threads a relay, the worst were 203 to 219 against 169 to 220.
- **Joins** did not starve on a full core: the slowest rejoin took 480 ms, against 435.
- **Aliases.** Relays were killed, crashed and paused past the sweep of aliases, while two players a match reconnected every 3 s and trunks lost, reordered and duplicated 2 to 3%. Nothing was misnamed.
  By reading, a link's prefix cannot change but for the bytes that clear its memo, and a detour drops the memo.
- **States for copies.** Breach, Crates, and states of 15 KB and 1 MB each lost about twenty game processes in a trial with a kill, a drain and a pause, with no violation. Crates had half its results checked, in both builds.
  Two diverging games did the same in both builds, including the documented wait of 3 s for a dead authority.
- **Spectators** on AF_XDP, 400 beside 100 matches: 99.96% of frames were on time in both runs, against 100.00%, at 10 to 15% more matches a core. That build still stayed pinned.
- **The checker.** A throwaway build compared the new sort and look-ups with the old ones, and aborted at any difference. It passed the checker's 72 tests and five recorded trials, and convicted a game that reads a clock at the very tick.

Not tried: a real network card, draws of standbys by beat as such, and the keepalives' phases as such.
