# F1530, F1531: a sound relay called itself ailing

**Found by** a tester of [the verdict on slow machines](F632-one-verdict-on-a-slow-machine.md), by reading what the median assumes and then trying it on real relays. Neither was in a release, and no match was lost.

| | Trigger | Before | After |
|---|---|---|---|
| F1530 | Sites of 3, 1 and 1 relays, or 4, 2 and 1. The large site's line loses 25% each way. | In both, only sound relays were ailing. Matches that had left the bad site went back to it, and new ones began there. | In three runs only relays of the large site were, and no match went back. |
| F1531 | Of three relays, two keep pausing, for 0.4 to 1.5 s at a time. | In three of three runs the sound one was ailing for its `line`. It gave all its matches to the other two. | In five of five runs a pausing one was, for its `stalls`. |

The false verdict also used up the third that may be ailing, so the true one never came. The operator was sent to the wrong machine.

**Causes.** The median was over relays. A large site's relays saw mostly each other, and looked well. The small sites' saw mostly them. And a probe counted as lost after 100 ms of silence, though its echo then came and said that the other relay had held it.

**Fix.**
- Each site has one vote in the median. With one relay a site, or one site, that is the old median.
- A probe is lost only once a later one has been answered.
- A neighbour that stalls much more than we do is no witness against our line. A stopped virtual machine stamps a probe only when it runs again, so its echo cannot say that it held it. That comes from reasoning and has a unit test: `SIGSTOP` leaves the kernel's stamps right.

**What failed.** The first form counted the loss at the later probe's echo. That passed on loopback, but not in the mock mesh: a relay that wakes answers all its probes at once, and 1 ms of jitter reorders the echoes. An overtaken probe now has 25 ms more.

**Cost.** A loss is counted about one probe later. One relay's line that loses 25% was judged after 13 s with the first form, and after 6 s before it, in one run each and on meshes of three and four. Of three sites, two whose lines are bad at once now outvote the third, and none is ailing.

**Tests.** `Vitals.F1530*` and both `Vitals.F1531*` failed before the fix.
