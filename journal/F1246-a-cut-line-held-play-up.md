# F1246: an authority whose line is cut holds play up for over 5 s

**Found by** seed 73 of `--joined`, when [F1244](F1244-a-joined-relay-stayed-with-the-name.md) added a few bytes to some messages. The seed has no renaming. Before, it stalled for about 4 s, which is inside the 5 s that the simulator allows.

**How it shows.** The authority's line is cut to 133 kbit/s. Pulses fit, so it keeps its lease, but the line drops its frames and most of its larger appends. One standby stays at the same gap for seconds. The handoff comes after about 5 s, and play stops for 5,342 ms.

**Cause.** Not traced further. It is not known which condition of the handoff was unmet.

**Decision.** F1244 seats a match at an excluded site, which is worse, so its fix stays. Changing its encoding until the seed passed would only have hidden this. No fix was tried.

**Test.** `Seeds.F1246*` is expected to fail, and only on progress. CI's sweep runs the other 199 seeds.

## Narrowed

A full line drops records and passes pulses, so the authority's trunks seem only a little lossy. A pinned match did not leave a congested link until they were very lossy. Seed 73's match was probably pinned, since it was led far from its players.
Now it also leaves once a record has waited 600 ms for its commit. Over 13 rates from 70 to 250 kbit/s, waits of over a second fell from 8 to 3. The worst is still 2.4 s. Test: `APinnedMatch.F1246LeavesALineThatPassesOnlyPulses`.

**What failed.** Leaving for a stuck log whatever the pulses say changed none of 52 runs, nor did doing so for any congested link change one of these 13.

Seed 73 had stopped stalling before this, when other changes made it another run. So it proves nothing, its own test is gone, and CI sweeps it again.
