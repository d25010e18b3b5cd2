# F4: a salvage had one try

**Found by** the independent test of faults from public reports (`restart-abandons-salvage`, `bad-first-page-loses-all`) and that of results (`salvage-fills-disk`).

**How it showed.** One bad page cost every result, if the relay stopped during the salvage, if the page was the first or the table's root, or if the disk was half full.

**Cause.** That a wreck was still to be read was known only in memory, and forgotten at the first failure. It was read through SQL, which needs the schema
and the path from the root. And the copy needed the file's size again.

**Fix.** A wreck is owed a salvage until a `-salvaged` mark lies beside it, so the rename itself is the record, and wrecks that 0.4.0 abandoned are read
after the upgrade. Until then the store fails every job, and so denies nothing. `WreckPages` reads leaf pages directly, with the committed frames of the log laid
over them, and a row passes only on its own checksum. When room is short, each page is punched out of the wreck once its rows are durable in the new file.
Recordings are salvaged by the same code: a frame names its match, so a piece needs no other row. Only salvaged wrecks are deleted for room, except
that recordings still give way on a disk that is quite full.

**Considered, and dropped.** SQLite's recovery extension is not in Debian's library. Deleting the wreck once other homes hold its slots does nothing for a mesh of one
relay, and needs a proof that the store does not have. Punching needs neither.

**What failed.** The first salvage of recordings on a half-full disk kept 20 of 40: the new file's log counted against the free room, and eviction took the rest.
Each batch now ends with a checkpoint.

**Cost.** A salvage that was interrupted starts from the first page again. On a file system that cannot punch holes, a half-full disk leaves the store failing
until room is made. The list of unfinished matches and endings without a result are still not salvaged, since they have no checksum of their own.

**The lengths.** One page of the table `recordings` holds the lengths and dates of about a hundred, so losing it left them incomplete though all their pieces were saved. Each end now also has a row among
the pieces, with an empty span and a checksum, which a salvage reads. Files of 0.4.0 get those rows when they are first opened. Finding the end in the last piece would have needed no row, but a record cannot be parsed
without all those before it. `Recordings.ABadPageOfTheirListCostsNoLength` shows it.

**Tests.** `tests/store/salvage_test.cpp`: `ASalvageGoesOnAfterAStop`, `...AfterAWriteHasFailed`, `NothingIsDeniedWhileAWreckCannotBeRead`,
`ABadFirstPageCostsNoRow`, `ABadRootCostsNoRowEvenOfThoseInTheLog`, `ASalvageNeedsNoRoomForTwoFiles`, and two for recordings.
