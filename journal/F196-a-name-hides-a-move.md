# F196: a relay that moved under its DNS name took matches that were forbidden there

**Found by** an outside test of the operator's tools. The only relay of a site was drained, and started on another machine at a new site. It then led 8 of 8 matches whose `sites` did not have that one.

**Cause.** The fix of [F62](F62-renamed-site.md) tells a renaming from a move by the addresses. A name's new address comes before or after the edit, and never with it, so every such move looked like a renaming.

**The same mistake elsewhere.** The others may reload after the relay has started. Until then they reach it by its name, and take it to be at its old site.

**Fix.** No limit follows the site of a relay that is found by name. Such a relay says in its beacons which site it is at, and gets a seat only if that is allowed too.

**What I dropped, on paper.** Following once the relay is up with the new file at its old IP address. A relay that starts between the change of the name and the reload has never seen the old one.
And treating a relay that names another site as unfit for every match: while all sites are renamed in turn, each side would shun the other.

**Cost.** Where addresses are names, renaming a site costs the running matches that are limited to it that seat. They say that they are not whole.

**Tests.** `DnsNames.MayHideAMoveSoNoLimitFollowsTheirSite` and `Placement.ARelayThatSaysItHasLeftTheAllowedSitesGetsNoSeat`.
