# F1081: a restarted relay seated limited matches at an excluded site

**Found by** a tester, with `restart-admits-forbidden-site`. It was a regression of [F920](F920-renamed-sites-held-a-drain.md), and was in no release.

**Cause.** An allowed site's relay was moved to an excluded site, whose own relay was removed. That site then had the allowed one's digest, and a relay that knew no former mesh took it for renamed.

**Fix.** The digests also name the excluded sites that were seen while the allowed one had its first relays. None of those is its new name. And a seat that refuses a renaming by its former meshes erases the digests, so the seats that it invites refuse it too.

**Cost.** About 5 bytes in a snapshot for each pair of an allowed and an excluded site.

**Left.** If the excluded site was added after the allowed one's relays had changed, and every seat learns of the move only by restarting, it still looks like a renaming.

**Tests.** `RenamingByPrints.F1081...`, which both fail without the fix.
