# F920: renaming two sites held a drain, and with three one crash lost the matches

**Found by** a tester, with `renaming-two-sites-blocks-drain`. The stuck drain was a regression of [F821](F821-two-of-three-outlived-nothing.md).

**Cause.** A relay that has yet to restart invites the restarted ones under their old names, which they refused for a limited match. The match stayed a pair, and a pair was never handed to the standby, whose file was new.

**Fix.** A relay at a numeric address takes such a seat if the old name has left its file, and says its new name. The authority seats it unless it knows that name as another site. That is about what `follow_renaming` asks.
And a draining authority that has been refused a third seat for 3 s hands the pair off, which no longer adds a way to lose it.

**Cost.** If two sites are merged under a new name, a limited match can be seated there until its authority has the new file. It is on a machine that it was allowed before.

**Tests.** `ARenamedSite.F920...`.

No run without the fix was made of these tests.

## A restarted authority

**Cause.** A seat followed a renaming by the mesh files that its relay had seen. A relay of a renamed site restarts, and has seen only the new one. When it came to lead, none of the match's sites existed, so it invited nobody.

**Fix.** Each allowed site has a digest of its relays and their numeric addresses, which goes to new seats with the snapshot. A name that has gone becomes that of the site with the same digest. The first and the last digest are both kept,
for a site that is renamed a relay at a time. Former files on disk would not do, since a disk may come back empty.

**Cost.** About 18 bytes in a snapshot for each allowed site.

**Tests.** `ARenamedSite.F920KeepsItsSeatInALimitedMatchThatARestartedRelayLeads`, which failed before, and `RenamingByPrints.*`.
