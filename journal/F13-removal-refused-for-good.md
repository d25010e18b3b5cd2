# F13: a documented removal was refused for good

**Found by** the independent test of the operator's tools (`removal-refused-for-good`).

**How it showed.** With reloads half a second apart, one relay took the last step of a replacement and the rest refused it. The mesh stayed on two layouts.

**Cause.** A relay forgot its earlier layouts only if it was caught up at the very moment of its own reload, and the first peer to reload made that false.

**Fix.** Former rosters are forgotten as soon as the mesh has absorbed them (F1), whenever that is. `caught_up` is true only after that, so an operator who waits for
it is never refused the removal of one site. A relay need not have finished its own comparisons to forget: the word of two homes for each slot is enough. My first
design asked for both, and would have left a slow relay refusing a file that all the others had taken.

**Cost.** An operator who does not wait can still get some relays to take a file and others to refuse it. Putting the last file back mends that, and the refusal says so.

**Test.** `Guard.LetsEveryRelayBeReplacedHoweverTheReloadsAreSpread`.
