# F761: over 16 retired builds were fetched again and again

**Found by** a tester, who restarted relays among 24 builds: each logged 543 to 1,315 fetches, and matches lacked a seat for up to 36 s.

**Cause.** A relay wanted a build if any relay played it, but kept it only if it played it itself. So the 17th pushed the first out before a match could recruit the relay.

**Fix.** A build makes room only once no relay's last beacon has it in play. This costs no memory, since a module is never unloaded.

**Test.** `Builds.AreEachFetchedOnceThoughManyAreInPlayElsewhere` saw 795 loads of 24 builds before the fix, and sees 24.
