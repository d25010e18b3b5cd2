# F90: a drain took a fuller home's eviction for age

**Found by** an independent reading of F6's fix, and shown on real relays: four in one site and one in each of two others, all with the same budget.

**How it showed.** A relay of the large site was drained and removed as documented. It exited 0, and 12 of 105 recordings then answered `recording_evicted`,
although its three neighbours had room to spare.

**Cause.** F6 called a recording old if a full home with a like budget had evicted it, on the belief that our copy would soon go too. But a lone relay takes its whole
site's share, and fills several times sooner. The drain let such a recording go if no home had room, and asked no other relay while two homes stayed.
The mender stopped at the same test, and left these recordings on one site.

**Fix.** An old recording is copied into spare room wherever there is some, by the mender too, and a drain lets it go only if we are full as well. A drain that finds no home with spare room for a recording asks every relay that stays, counts their copies, and
prefers those with room. A search no longer ends at two evictions among the homes: it asks the whole mesh first.

**What was not enough.** I first called nothing old unless we were full. The stories passed, but the real relays still lost 1 of 118. My reading, which I did not trace, is that
second copies of old recordings now went to full homes and displaced a last copy there. So age still limits copies to spare room.
With the sweep mended alone, the copy reached a neighbour, and a download still said `recording_evicted` once all homes answered,
because the search made the same guess about age. I also thought of letting a full relay ignore a silent stand-in, so that one hung disk would not fail its drain.
I left that out, since the silent one may be the one with room.

**Cost.** A drain asks the whole mesh about each recording that only it has and no home has room for. If nobody takes one, it exits 1 after a minute where it used to exit 0,
unless it is full itself and all have answered. A request for an evicted recording asks every relay, so it counts against the limit on such searches, and answers
`unavailable` while any relay that stores recordings is down.

**Not changed.** A relay with a much larger budget than the others still cannot drain cleanly once they are all full. It has the only copies, and says so. The same holds, with equal
budgets, when all of a large site is stopped (F120). Exiting 0 there would be this bug again, and pushing the recordings into full homes would displace newer ones. [F120](F120-large-site-drains-slowly.md) has the attempt that showed the first.

**Tests.** `UnevenSites.*` in `tests/recording/uneven_sites_test.cpp`. All four failed before, and the one for the search also failed with only the sweep mended.
`UnevenSites.ARelayWithALargerBudgetStopsPromptly...` belongs to [the fix of F120](F120-large-site-drains-slowly.md).
