# F1102: damage to the last transaction of the recordings' log was silently cut off

**Found by** a tester, with `recordings-log-cut-short`. A lone relay was killed, one bit of its last frame's checksum flipped, and 2 to 5 of 16 recordings that had been downloaded were incomplete.

**Cause.** [F855](F855-a-bad-frame-hid-the-log.md) counted the transactions of `results.db` alone.

**Fix.** `recordings.db` counts those that add anything, and `recordings.commits` repeats the count before any answer leaves. A file that is behind its note, and has a log, is salvaged.
The count's table is made at the first write, and the format's version stays.

**Cost.** One more page in the log, and a second sync, for each batch that stores a piece. It was not measured. Expect up to half the rate where syncs are slow.

**Left.** The salvage shows in a metric and by the file that is set aside, but the script saw no warning in the log.

**Test.** `OnDisk.F1102...` failed without the fix. It also checks that a torn write starts no salvage. The script lost none in three runs.
