# F1122: an excluded site that took an allowed site's name got its seats

**Found by** a tester, with `swapped-names`: 9 of 9 matches, in 0.6.0 too.

**Cause.** One edit renamed an allowed site, and gave its name to an excluded one. A seat looked for a renaming only if the name had left the file.

**Fix.** It also looks if a relay that it [noted as excluded](F1081-a-move-taken-for-a-renaming.md#a-site-that-was-added-later) now has the name. It follows a new site with just the relays that it last saw at the allowed one.

**Not covered.** If the allowed site's relays change in that edit too, or have no numeric addresses, nothing shows a renaming. The file then says that the excluded relays have moved to the allowed site, and the match goes by that.

**Cost.** A byte in each note.

**Test.** `RenamingByPrints.F1122...` failed without the fix. The tester's script passes in both forms.
