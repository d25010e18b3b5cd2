# F857: homes with no room cost recordings

**Found by** a tester's `storeless-homes-lose-recordings`. With `recordings_mib = 0` on one relay of each site, about 5 of 150 recordings were lost with no fault, and over 20 with one site.

**Cause.** Pieces and mending went only to homes, which are chosen with no regard to room.

**Fix.** `Places` remembers which relays have said that they store nothing, until they answer otherwise, restart or report news. If that leaves a match fewer than three homes, it adds other relays in the order of stand-ins, each on a site of its own.
The outbox and the sweeps both use it. Such a match is swept whichever relay is doubted, since any may have a copy. A store with no room now says so even of a recording that it has evicted, which had hidden it.

**Cost.** A download of a recording that no home has asks the whole mesh, and counts against the limit on such searches.

**Tests.** Both `HomesWithNoRoom` tests failed without the fix. The script holds, also with `two`.
