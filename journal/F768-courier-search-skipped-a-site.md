# F768: the search for a courier skipped the one site that could help

**Found by** a tester, with `courier-search-skips-third-site`.

**How it showed.** Three sites had two relays each, and the link between two of them was dead. A `whole` match that was led at the third stood still after its authority's death.

**Cause.** Beyond its cell, the search tried only the first outsider that was up. That was often at one of the two ends.

**Fix.** It tries the *best* outsider, by the order that it already used within the cell. That still left a mistake of the same kind: in a larger mesh, a relay that is no outsider was never tried.
So once a seat has had no authority for 5 s, the search also goes through every site in turn, and through each site's relays.

**Tried first.** I widened every search after 2 s. `AmongUnequalCells.NoLoneFaultTakesAThreadPastItsBound` failed with 11 peers: a match that plays on has no need of a far courier, and each peer costs its thread datagrams.

**Cost.** Up to four more knocks a second for each silent peer, while a match stands still. A courier that only the wide search finds takes over 5 s.

**Tests.** `Couriers.F768...`, and `LongFaults.AWholeMatchFailsOverBehindADeadLink`. They fail under the wrong rule `first-outsider-only`.
