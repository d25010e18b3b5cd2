# F1241: a seat with an old file took a new site for one that had had its name

**Found by** reading, for [F1121](F1121-a-freed-name-was-not-followed.md). It was not run on real relays.

**Cause.** An excluded site was renamed, and a new site got its name. A match that allowed the new one seated a relay that had yet to reload. That one followed the name through its former meshes to the excluded site.

**Fix.** A former mesh counts only if its site of that name has one of the match's digests.

**Cost.** If a seat is invited by one that has missed both a change of a site's relays and its renaming, it loses that site.

**Test.** `RenamingByReload.F1241*` failed without the fix.
