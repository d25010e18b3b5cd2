# F1253: recordings are unavailable after a start with no room (open)

**Found by** a tester, with `full-disk-hides-recordings`. Another program takes all room, the reserve's too, and the relays restart. Downloads are `unavailable` until there is room. 0.6.0 does the same.

**Cause.** As in F1202, there is no room for the log's index, so `recordings.db` does not open.

**Attempt.** The script still fails with the fixes of F1250 and F1251. The index in memory was not built for this file. Unlike the results, it writes as it opens, and every batch may note the date or evict, so it needs a way of only reading too.
On so full a disk the gain is small: the script's recordings are all evicted once they can be.

**Also open.** A stop by 0.6.0 or earlier deletes the log's files, so on a disk that makes no new file, `results.db` does not open either.

**Test.** `SmallDisk.F1253*` is expected to fail.
