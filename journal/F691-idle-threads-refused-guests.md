# F691: idle threads refused a full region's matches

**Found by** the last check of 0.6.0. An idle region refused 12 of 16 matches from a full one.

**Cause.** A thread's [guests](F422-guests.md) may use the entry relays of three sites, and that held however idle it was.

**Fix.** A request that has met this bound, and found no other room, goes round once more. A thread then takes it until it is about a third full. So the bound holds while any thread can keep it, and a thread that
passes it has two thirds of its room left. Its further peers show in its measured load and datagrams, by which its own matches are then admitted.

Lifting the bound in the first round would give the nearest thread every site's peers while the others had none.

**Cost.** Such a thread can have a peer for each site of entry relays, and the request takes one more trip abroad.

**Test.** `Guests.F691...`, which failed before. `BringAThreadTheEntryRelaysOfThreeSitesAtMost` is unchanged.
