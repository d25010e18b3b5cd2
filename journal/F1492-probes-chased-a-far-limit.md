# F1492: a quiet relay kept probing a limit that was not there

**Found by** seed 436 of the sweep, once [F1490's fix](F1490-recruits-of-a-failed-birth.md) had shifted it. Eight seconds after the last fault the mesh sent 325 kB/s, where it had sent 96. Seeds 2,001 to 6,000 of 0.7.0 do not show it.

**Cause.** The trace showed no extra message, since the excess was padding. The trunks lost 4.7% by themselves, and at 30 Hz each review saw either no loss or too much, so the path's own loss was never learnt.
Every probe therefore ended in loss, and counted as having met a limit, which it lowered by a tenth. A limit that moves is tried again at once, and one that is met does not lapse. The relay used 25 kB/s, and chased a limit of 600 to 1,300.

**Fix.** A relay that uses too little to be worth a first probe does not retry a limit that leaves room to grow well past that use, unless its link has narrowed. Such a limit lapses in 15 s.

**Left.** A probe still takes a lossy path's own loss for a limit. A busier relay on such paths may probe as often, though its reviews have more datagrams to learn that loss from. We did not measure it.

**Test.** `Seeds.F1492...` is that seed, which failed before.
