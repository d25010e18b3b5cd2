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

## The rest

In version 6, `unfinished` is an ordinary table whose rows have a checksum, so the salvage takes them like any other. The migration copies the rows, of which a home has at most 500,000.
A row that fails its checksum at a start makes the file corrupt, so no loss is fed for a match that never was.

A salvaged log begins with a [gap](F854-a-gap-in-a-keepers-log.md). A reader who is rewound into it passes that row, and is told `missed`. A new reader is not, since it is on its first page.
Gaps are not pulled, so no other keeper is affected. `missed` means "may have": the salvage cannot tell whether the wreck's last endings were among those that it found.

**Cost.** A birth writes one more page.

**Tests.** Both `Results.F852...` failed without the fix.
