# F1123: sites that exchanged names let limited matches into the excluded one

**Found by** a tester of [F1122](F1122-an-excluded-site-took-an-allowed-name.md), with `true-swap-admits-excluded`: 9 of 9 matches, in 0.6.0 too. So it was if a new site took the allowed one's old name.

**Cause.** While an allowed name stayed in the file, a seat looked for a renaming only if a relay that it had noted as excluded now had that name. It refused a new name that an excluded site had had, though that site lived on. And it took the allowed sites one by one, so none could have another's old name.

**Fix.** It looks whenever the relays under an allowed name change, and follows a site that has just the last ones. The new name may be an excluded site's, if the relay that was noted with it is elsewhere in the file.
It also follows a site that has just the first relays, if the only one that was left has now joined them. All of a match's names change at once.

**Not covered.** As in F1122, a site whose relays change in that edit, or have no numeric addresses.

**Left.** A site that is renamed in parts, if the last part has several relays and the name is taken in that same edit. The digest of the first relays alone would also follow a site that has only been split.
Telling them apart needs the ids of the last relays in the snapshot. `RenamingByPrints.F1123Likewise...` is expected to fail.

**Cost.** No format changes. One edit that moves all of a site's relays to a new name and gives it others is now a renaming, whatever was meant.
By reading alone: if a match is created after such an edit in reverse, a seat that has yet to reload takes the site's former name, and may then lack that seat.

**Tests.** The four `RenamingByPrints.F1123Follows...` failed without the fix. The tester's script passes for an exchange and for a new site.
Its chain of three names stops at the second drain ([F1242](F1242-names-in-use-hold-a-drain.md)), with or without the fix, since no running relay has the new file. It passes if the relay that keeps its site is reloaded first.
