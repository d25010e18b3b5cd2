# F813: a drain left a recording behind if its row's id had rotted

**Found by** a tester, with `drain-skips-rotten-name`: 20 of 60 recordings were lost after status 0. 0.6.0 has it too.

**Cause.** `List` took ids from the table, and `Seek` went by the index. Our own disk held nothing under the rotten id, so the sweep found nothing to be short of.

**Fix.** `List` looks each row up in the index, and a mismatch is corruption. The salvage then restores the recording from its pieces, which name their match. The rotten id stays as an empty recording until it is evicted.

**Cost.** One more look-up for each listed recording.

**Test.** `OnDisk.ARecordingWhoseIdHasRottedIsListedByItsTrueOne` failed without the fix. The script now finds all 60.
