# F852: a salvage threw away the log of endings

**Found by** a tester. On a lone relay, one zeroed page of an index cost the feed all 100 endings of expired results, with no `missed`. The rows were intact in the wreck.

**Cause.** `ResultsFile::take_in` knew only rows of `results`. Endings came back only for results that still had their contents. Recordings' tails were dropped too.

**Fix.** Tails are taken by their checksums. An ending has none of its own, only the chain from the row before. So the page reader now gives row ids, and `LooseEndings` holds a row until its predecessor has been seen.

**What is left.**
- The notes of running matches are still dropped. They are in an index's pages and have no check at all, so a damaged one would feed the loss of a match that never was. They need a checksum, which is a new format.
  A larger mesh has them on other homes. A lone relay that crashes and then salvages never feeds those matches as lost.
- Endings on the bad page itself, and the next one, are gone, and the reader is told only `rewound`. Marking the new log as partial would spread to every keeper for good, and give false `missed` in meshes that have lost nothing.

**Cost.** None outside a salvage.

**Test.** `Results.F852...`. It found none of 300 endings without the fix. Its last check is expected to fail.
