# F1081: a restarted relay seated limited matches at an excluded site

**Found by** a tester, with `restart-admits-forbidden-site`. It was a regression of [F920](F920-renamed-sites-held-a-drain.md), and was in no release.

**Cause.** An allowed site's relay was moved to an excluded site, whose own relay was removed. That site then had the allowed one's digest, and a relay that knew no former mesh took it for renamed.

**Fix.** The digests also name the excluded sites that were seen while the allowed one had its first relays. None of those is its new name. And a seat that refuses a renaming by its former meshes erases the digests, so the seats that it invites refuse it too.

**Cost.** About 5 bytes in a snapshot for each pair of an allowed and an excluded site.

**Tests.** `RenamingByPrints.F1081...`, which all fail without their fixes.

## A site that was added later

**Cause.** Excluded sites were noted only while the allowed one had its first relays, since a new site may be the first half of a renaming.

**Fix.** Every excluded site is noted when it is first seen, with one of its relays. A site that another is renamed to only gains relays, so one that has lost that relay is a site of its own. A seat that refuses a renaming keeps those notes.

**Cost.** Two more bytes for each pair. A match does not follow a site to the name of an excluded site that has been removed.

**What no fix can cover.** If no seat ever runs with a file that has the new site's own relay, all that they see is a renaming. That site did not exist when the match was created.
