# F108: a site that was renamed a relay at a time cost matches their third seat

**Found by** the independent test of the operator's tools, by reading the fix of [F62](F62-renamed-site.md).

**How it showed.** Matches that were limited by `sites` stayed on two seats for good, and one crash lost them.

**Cause.** A seat compared each mesh file only with the one before. At the first edit the old name had not gone, and at the second the new one was not new.

**Fix.** A shard remembers the last 64 files after which a relay changed its site, and its seats compare with those too, by the same rule. It is the shard that remembers, since a match can be born between the edits.

**Not taken.** Allowing the new name as soon as one relay has it: that may be a site being split, and a limit must not grow.

**Still so.** A relay that restarts between the edits has forgotten the first. If it leads such a match, that is short of a seat and says so.

**Test.** `ASiteRenamedInTwoEdits.KeepsItsSeatsInMatchesFromBeforeAndBetweenThem`.
