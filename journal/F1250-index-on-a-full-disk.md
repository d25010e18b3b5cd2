# F1250: a full disk raised SIGBUS in SQLite's index

**Found by** a tester, with `full-btrfs-hangs-store` and `small-blocks-kill-relay`. A Btrfs that filled once stopped the store until a restart. On a full ext4 with blocks of 1 kB, relays died at their start. 0.6.0 does both. Nothing was lost.
A full XFS did the same after `cp -a` had shared the files' blocks (`xfs-copy`), and so did ext4 after half a second of `chattr +i` (`brief-freeze`).

**Cause.** SQLite maps the index of its log, and a page for which the disk has no room is a signal. It claims room by one byte in each 4 kB, which leaves smaller blocks holes. Btrfs needs new room whenever a page that it has written out changes.
[F14](F14-failed-file-system-killed-the-relay.md)'s handler then stopped a disk thread for good, and a start runs on a thread that has no handler.

**Fix.**

- The handler waits 100 ms and returns, so the access is tried again. To SQLite that is a slow page fault.
- SQLite's `mmap` faults the pages in with `MADV_POPULATE_WRITE`, which gives an error in place of the signal. The store then releases its reserve, and failing that keeps the index in memory, as for [F1251](F1251-root-filled-disk.md).
- On a disk that is low, each batch of results first asks the same of the open index. If that fails, the file is closed with no checkpoint, and opened as after a kill.

**What failed.** Faulting the pages in was not enough on a Btrfs with 16 to 32 kB free: 4 starts of about 80 still died. Probably it finds room for one page by writing out the others. So with under 1 MiB free it gets no mapping. No start of about 450 has died since.

**Considered, and dropped.** An index that is always in memory locks the backup out. One that is private without that lock lets the backup's process take itself for the only one, and delete the log. `chattr +C` on the folder turns off the data's checksums, and needs empty files.

**Still open.** Btrfs can take a page back between the question and the write. The store then hangs until there is room, or a starting relay dies. No run has shown that since the last change. The file of recordings is not asked before each batch.
Linux before 5.14 cannot answer, and gains only the retry and the rule for Btrfs. The `sqlite3` of a backup can itself die of the signal.

**Cost.** One more `statvfs` a batch, and on a low disk one `madvise` for each 32 kB of index. With under 1 MiB free on Btrfs, a file that is opened only reads, so nothing expires, and about half of the backups found it locked or failed.

**Tests.** `SqliteStore.F1250*` died of SIGBUS before the fix, and `FailedMapping.F1250Its*` failed. `FailedMapping.F1250AStore*` is expected to fail. The rule for Btrfs needs that file system, and has no test in the suite. All these scripts hold.
