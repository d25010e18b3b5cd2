# F89: an entry relay that had missed two removals refused to start

**Found by** the independent test of F1's fix, which had caused it.

**Cause.** The guard takes a relay's record for the present state of the mesh. That is sound for a home, which the others wait for. Nobody waits for an entry relay.

**Fix.** A relay that is no home objects only to a file that keeps none of the homes that it knows. If one stays, that one has the better record, and objects itself.

**What would not work.** Never objecting. An entry relay may be the only one left to refuse a file that replaces every home (F2). So one that was stopped while all of them were replaced, one at a time,
still needs its `layout` deleted: it cannot tell the two apart.

**Test.** `LayoutFile.LetsAnEntryRelayStartThatMissedTwoRemovals`.
