# K9: a mesh of one site saved each result on one disk

**Found by** the review of known bugs (`k9-one-site-saves-on-one-disk`).

**How it showed.** With three relays on one site, the loss of one disk lost a third of the saved results.

**Cause.** A slot had one home for each site, and needed as many copies as it had homes, up to two.

**Fix.** The relays of a lone site stand in for sites: up to five are homes, and two must hold a result. They rank as they did within the site, so the old home is still the
first. A `layout` of 0.4.0 on one site is read as a roster with one copy, so no relay can be removed until repair has made the second. `mesh check` already says that such a
mesh cannot outlive its site.

**What I dropped.** Reading that old file as one roster for each relay, which needs no count of copies. Every birth would then have waited for every relay.

**Cost.** A site of two relays needs both to create or save a match. Each disk of a site of up to five relays now holds every result.

**Tests.** `OneSite.KeepsItsResultsThroughTheLossOfADisk`, and `LayoutFile.OfRelease040OnOneSite...`.
