# F1242: sites that take names in use hold up the second drain

**Found by** testers, with the chain of `true-swap-admits-excluded`. Seed 3 of their `swapfuzz` shows it too.

**Cause.** An authority with the old file does not seat a restarted relay whose new site has a name that it knows, since that relay may have moved there. So the match has two seats, and the next drain waits. It ends once a relay that stays is reloaded.

**Not fixed.** The authority would need the other's file to tell a renaming from a move, and guessing would admit an excluded site. No code was tried.

**Test.** `ARenamedSite.F1242*` is expected to fail. It also checks that a reload ends the wait.
