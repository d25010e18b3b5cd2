# F1120: an old edit of the mesh file let limited matches into an excluded site

**Found by** a tester, with `old-edit-admits-forbidden-site`: 4 of 4 matches, with no restart. It was in no release.

**Cause.** An allowed site's relay was moved to an excluded site, whose own relay was removed. That passed for a renaming if any remembered mesh was from before the excluded site was added, whatever the later ones showed.

**Fix.** The site must have kept every relay that it had in the later meshes, and the one that the match's seats [noted for it](F1081-a-move-taken-for-a-renaming.md#a-site-that-was-added-later).

**Cost.** None.

**Tests.** `AnAddedSite.F1120...`, which both failed without the fix. The tester's script passes.
