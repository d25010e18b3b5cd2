# F143: a drain trusted a copy that had rotted

**Found by** reading the hand-over, as a lead, and shown with real relays.

**How it showed.** One of a recording's two copies was damaged while its relay ran. The other relay drained with 0 and was removed, and the download said `recording_incomplete`.

**Cause.** A relay checked a recording's checksums only once after a start, and otherwise answered from its index.

**Fix.** A drain's questions carry a number, and a relay checks each recording once for each such number.

**Cost.** In a drain, the others read their copies of all that the leaving relay holds.

**Test.** `Recordings.OutliveADrainThoughAPeersCopyHasRottedSinceItWasLastRead`, which failed before.
