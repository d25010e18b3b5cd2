# F1242: sites that take names in use hold up the second drain

**Found by** testers, with the chain of `true-swap-admits-excluded`. Seed 3 of their `swapfuzz` shows it too.

**Cause.** An authority with the old file does not seat a restarted relay whose new site has a name that it knows, since that relay may have moved there. So the match has two seats, and the next drain waits. It ends once a relay that stays is reloaded.

**Not fixed.** The authority would need the other's file to tell a renaming from a move, and guessing would admit an excluded site. No code was tried.

**Test.** `ARenamedSite.F1242*` is expected to fail. It also checks that a reload ends the wait.

**Wider.** A tester's `all-renamed-drain-never-ends` shows that one name in use is enough. If all of a match's sites are renamed, none of its seats' relays accepts a reload, so the drain waits for the match to end. 0.6.0 does the same. Killing the waiting relays lost 9 of 9 matches when three names went round.
