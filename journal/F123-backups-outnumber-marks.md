# F123: expired results come back when backups outnumber the marks

These are the attempts that failed. It was fixed when [the mesh file took the date](expiry-in-the-mesh-file.md).

**Found by** the independent test of the fixes to stored data, from reading that of F12.

**How it shows.** Results expire, the retention is lengthened, and one relay of three is restored from a backup. When the mesh then grows, 10 to 24 of 40 are given out again. With two relays restored, all are.

**Cause.** A restored copy is hidden, never emptied, and repair spreads it as readily as a mark. It is hidden only while two present homes hold marks.

**The attempt, which is undone.** The proof of expiry no longer rested on marks. Relays kept the latest date that most of all the sites have found due, and every answer of a home carried it. A copy that old counted as a mark. It was not emptied.

**Why not the date that F12 keeps.** That one rises whenever the sites that a relay can hear agree, so two sites that were cut off with a mistyped file would have had the whole mesh deny its results.
The new one had three guards, whose tests remain:

- It takes a majority of all sites, up or not (`AFewSitesThatAreCutOffWith...`).
- A vote counts as it was cast, and does not advance with our clock, or a relay that slept through a lengthening would expire what fell due meanwhile (`ARelayThatSleptThrough...`).
- A date that turns out to be in the future is dropped, and a count of such corrections outranks a relay that was away and still has it (`CalendarsThatWereAhead...`).

**What I dropped, on paper.** Having repair prefer marks. Digests cover only ids, and homes empty a result at different moments, so digests that covered marks would never agree.

**Found on the way.** A relay with no agreed calendar, as just after a start, took every copy for fresh, and gave it out without waiting for marks.

**Why it was undone.** The date was a majority's word only in the mesh where it was reached. A relay that joined another mesh had all its older results denied for good ([F159](F159-newcomer-brings-its-expiry.md)).
The repair of that failed in ordinary changes ([F168](F168-foreign-expiry-returns.md)), and two wrong calendars could erase the date ([F164](F164-two-calendars-erase-expiry.md)).
To deny a saved result is worse than to give out an expired one. Another attempt has to tell a restored backup from an older result of a mesh that never had the retention.

**The second attempt, which failed.** One mark was enough if the copy was as old as the date that F12 keeps. A mark is of one result, so another mesh's date alone could deny nothing. That cured two of the tests below, part of a third, and F12's mesh of two homes.
It also denied saved results: `Expiry.ARelayThatSleptThrough...` and `Expiry.AFewSitesThatAreCutOffWith...` failed. One home that wakes with an old retention leaves one mark, that date and four sound copies, and so do four restored backups.
The disks are alike in the two cases, so any rule that reads them and hides the one result denies the other. With no mark at all there is only the date, which is the first attempt.

**Cost of what stays.** While a relay has yet to learn the mesh's past, and for results within 10 s of their expiry, a read waits for every home that is up.

**Tests**, expected to fail. `Expiry.BackupsOfAllHomesButOne...`, `NewHomesThatCopyABackup...`, `WhatWasDueStaysGone...`, and `WhatWentJustBeforeAStop...` with all homes up.
