# F184: the service level held though the game broke in every match

**Found by** the test of the clients and the lab.

**How it showed.** A game whose `result` aborted gave "4 created, 4 saved" and "The service level held".

**Cause.** Results were counted whatever their reason.

**Fix.** The last reading of the results, in a trial or a fleet's part, makes a miss of `game_fault` and of `nondeterministic`, with the count and one match. The exit status still says only whether a promise broke.

**Test.** `TrialTest.AGameThatBreaksMissesTheServiceLevel`.

## An outcome that is not UTF-8

The same test saw "the result changed from X to X". Players get the game's bytes, and the API's JSON has U+FFFD for those that are not UTF-8, as did the checker's own message. The checker now allows for
exactly that replacement. Two outcomes that differ in such bytes still differ. The test is `SameOutcome.AllowsForTheApisReplacementOfBytesThatAreNotUtf8`.
