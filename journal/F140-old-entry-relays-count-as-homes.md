# F140: the entry relays of 0.4.0 count as homes at the upgrade

**Found by** an outside test of the operator's tools.

**How it shows.** The new file has the old relays that hold data, and not the old entry relays. They refuse to start, for results on relays that never held any. Nothing is lost.

**Cause.** The first format of `layout` lists entry relays without a mark.

**Still open.** The file cannot tell them from homes, and a store's slots speak only of its own site. Letting them go would let real homes go too. The refusal and the upgrade's steps say to list them for the first start.

**The attempt that failed.** I took every relay of that format which the new file lacks for an entry relay. The start was then allowed, and so was one that left out both homes of saved results (`LayoutFile.OfRelease040GuardsItsHomes...`).
The two tests begin with the same `layout` and the same new file, and want opposite answers. With up to five sites every home holds every slot, so the store is the same too.

**Test.** `LayoutFile.OfRelease040LetsItsEntryRelaysGoAtTheUpgrade` is expected to fail.
