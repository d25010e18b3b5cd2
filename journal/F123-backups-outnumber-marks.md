# F123: expired results come back when backups outnumber the marks

**Found by** the independent test of the fixes to stored data, from reading that of F12.

**How it shows.** Results expire, the retention is lengthened, and one relay of three is restored from a backup. When the mesh then grows, 10 to 24 of 40 are given out again. With two relays restored, all are.

**Cause.** A restored copy is hidden, never emptied, and repair spreads it as readily as a mark. It is hidden only while two present homes hold marks.

**Still open,** with no fix built. One mark could count as proof for a copy whose date the mesh has expired through. That errs towards denying a saved result, and does nothing once no home has a mark, so repair has to prefer marks too.
`Expiry.BackupsOfAllHomesButOneBringNoResultBack` is expected to fail.
