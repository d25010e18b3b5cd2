# K32: a result is not saved while four of its five homes are down

**Found by** the project's own documents, and shown by an outside test of the known faults.

**Cause.** Only homes' copies count towards saving. The seats keep the result meanwhile, so nothing is lost, and it is saved once a second home is back.

**Still open.** Counting the seats' own disks was ruled out by reading, and not tried. A relay denies a result, or [presumes its match lost](K10-presumed-lost-without-proof.md), on the word of the homes. A result that was saved elsewhere would then be denied.

A second reading asked whether a denial could wait for the seats too. It already does while the homes remember the seats, but homes that have restarted know only that the match was. They would have to ask every relay.
And [the promise](../docs/promises.md#saved-and-resumed) itself says two *homes*, so no fix is possible short of choosing a match's homes anew during an outage, on which both sides of a partition would have to agree.

**Test.** `Saving.GoesOnWhileThreeSitesAreUpThoughFourHomesAreDown`, which is expected to fail.
