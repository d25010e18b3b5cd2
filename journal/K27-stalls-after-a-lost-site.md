# K27: play stalls for seconds after a site is lost

**Found by** the fleet runs of [the launch](launch.md), on up to 252 machines. What was scarce there was the network, and not the cores.

**It does not need hundreds of machines.** Ten simulated relays on five sites play 40 matches, each relay on a line that carries 1.65 times the mean traffic. Then a site dies. Spread evenly, the survivors would use three quarters of their lines.

| Twelve seeds | Longest wait for a confirmed tick |
|---|---|
| Before the loss | 80 to 172 ms |
| The same matches and lines, in a mesh that never had that site | 120 to 620 ms |
| In the 4 s after the loss | 744 to 3,520 ms, and over a second in eleven |

**What did not show it.** In the mock mesh no relay had over 1.6 times the mean number of standbys after a loss, whatever a match cost. Simulated matches without players gave 1.4. With inputs of one byte, some relays drew over twice the mean,
but play stalled only where the lines were too thin for an even spread, which is K25. So the test asks for the second, and not for an even spread. I did not trace how much of the stall is crowding, and how much the snapshots and detours of the takeover.

**Still open.** No fix was tried. The collapse of 81,300 matches with no fault has no test: the simulator has at most 255 nodes, and its lines limit bytes, not datagrams.

**Test.** `ALostSite.*` in `tests/stories/lost_site_test.cpp`, which is expected to fail. It goes on to another seed, up to six, until one stalls.

## Measured again

The fix of [F150](F150-survivor-too-busy.md) ends one kind of herd, and does not help here. Over twelve seeds the wait was 536 to 3,656 ms without it and the other changes of that time, and 528 ms to the whole 4 s with them. The median was about 1.8 and 1.6 s.
[K25](K25-links-at-a-third.md#a-second-try) has what was tried against the collapse of a full link, which is the likely cause. Nothing else was tried.

It did not show on real relays at that size. Ten on five sites played 30 matches of Skyline Brawl on lines of 4.2 Mbit/s, about 1.6 times their mean traffic, and a site was killed. In two runs the longest gap was 224 and 273 ms, with no needless takeover
and no violation, and some frames were late for 11 s. The story's inputs are 32 bytes, so its standbys cost more traffic.
