# Fixes for full links that were tried, and are not in

These were built together. With all of them, `LargeBirths` got three of four creations, two `Allowance` stories kept a limit that had been lifted, `FarEntry.ItsDistance*` failed, and so did seeds 1229 (1,015 ms) and 1475 (the window).
Those were not traced, so the set was taken out. The notes below describe each as it was built, and its tests went with it.

## F630: results took the link when many matches ended at once

**Found by** a fleet that ended 72,000 matches together. It had no test.

**How it shows.** Four simulated relays play 48 matches on lines of 1.5 times their traffic, and 40 end at once with outcomes of 4 KiB.

**Cause.** The control plane sent every result to all its homes at once, and again after 150 ms, whatever the link carried. The log and the last frames queued behind that.

**Fix.** `SavePace` lets results leave at a tenth of the link. That doubles every 200 ms while results wait, and is quartered while the link queues. Whatever has been due for longest goes first.

| The longest wait for a confirmed tick, four seeds | 50 ms of buffer | 200 ms |
|---|---|---|
| Before | 1.2 to 1.4 s | 2.4 to 3.3 s, with 5 to 14 takeovers |
| Paced, without the quartering | 1.1 to 1.3 s | 0.7 to 1.1 s |
| **With it** | 0.7 to 0.9 s | 0.6 to 0.9 s, and no takeover |

**Cost.** With the short buffer, the last player is told of the save after 2.5 to 3.1 s, where it took 1.5 to 2.6.

**Left (F621).** The outcomes' own records are not paced, since the last tick waits for them. With outcomes of 857 bytes the longest wait is 216 to 432 ms. The fleet was not run again.

**Test.** `Bursts.F630...`. The first row is its scenario without the fix.

## F423: new seats' snapshots overflowed the link

**Found by** a fleet in which one site replaced some 800 seats at once.

**Cause.** Until it had met a limit, a thread sent snapshots at up to 12 MB a second. In a story of 48 matches that overflowed the buffer before any evidence came.
The leap in delay then hid the link's rate: a relay took 480 kB a second for its limit, about two fifths of the truth, and thinned frames to that.

**Fix.** A thread that sends over 250 kB a second begins snapshots at half of the room that it has proved, or 500 kB a second, and doubles that in about 100 ms.

**What failed.** The same on idle threads slowed large creations and spectators' keys behind long trunks, so those are left to their trunks' windows.

**Gain.** The longest wait, which includes the takeover, went from 160-284 ms to about 124, on four seeds. The story never showed the fleet's whole second, and the fleet was not run again.

**Test.** `Bursts.F423...`. Its scenario was measured without the fix, but the test itself was written afterwards, and was not seen to fail.

## F907: probes did not see what an allowance dropped

**Found by** the stories of allowances, on other seeds than their own.

**Causes,** from a line for each relay and review.

- The loss that trunks have in common was their lower quartile, and a trunk that was too quiet to judge counted as losing nothing. So a probe could go far past the allowance and see no loss. Such trunks no longer count, and 8 datagrams now do to judge one, since a resting trunk never sent the 16.
- At a few percent, some trunk has always lost nothing. It is now enough that most have lost something.
- One probe with empty datagrams that met nothing settled the question, however low it had gone. Probes for bytes then met the allowance again and again. A limit that was found by loss is now tried up to its own rate of datagrams.

**Still open.** `Allowance.OneThatAProbeForBytesMeets...` fails on 4 of 40 seeds, where it failed on 2 of 12, which proves no gain. `Collapse.NorWhereTheExcessIsDropped` drops too many on 1 of 12, where it did on 2 of 8.
In the failure that was traced, a finding that was a quarter low was passed twice and forgotten, and had to be found again. Neighbours' padding also uses up a relay's allowance.

F313 and F321 were not tried beyond this.

**Also.** A probe no longer counts a queue as usual once that has gone by itself, and one probe that a stall cuts short lowers a limit by 2%, not 10%.
`Links.ProbesCostNoFramesInTenRunsOnSuchALink` and `Links.AStallDoesNotLowerALimitThatIsKnown` were each seen to fail without that.

## F1041: a player's full line passed for a lossy one

**Found by** `WholeWorld.ALineThatViewsFillStillGetsItsStateAndThenEveryFrame`, which failed on 9 of 16 seeds.

**Cause.** A trial of a lower rate that still showed loss took that for the line's own, though the round trip had fallen from 165 to 105 ms. Frames then kept the buffer full for good, and the world's larger parts never fitted in.

**Fix.** A trial in which the queue has drained goes on, at a lower rate.

**Test.** That story, which was seen to fail without the fix. It still fails on 1 of 16 seeds, which was not traced.

## F189 and F830

A relay checked every thread's port both ways as it started, and found a closed or mute one within 4 s. A limit that no probe had met lately climbed the faster, the older it was.
