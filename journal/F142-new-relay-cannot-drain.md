# F142: a relay that had just joined a full mesh could not drain

**Found by** an outside test of the operator's tools. It is the cost of [F90](F90-drain-trusts-a-fuller-homes-eviction.md), in plain use.

**How it showed.** The drain waited one or two minutes, and exited with 1. Nothing was lost.

**Cause.** Full relays copy their oldest recordings into the newcomer's spare room, and then evict their own. Only a full relay could let such a recording go. Menders also went on copying to a relay that was leaving, which it took for progress.

**Fix.** Any relay lets it go if every other relay is up, stays, and is full on a like budget. No wait could then bring room. A mender passes over a relay that is leaving.

**Cost.** If that relay is then removed, those recordings are evicted, as they would have been had it never joined.

**Tests.** `UnevenSites.ADrainLetsGoOfWhatAgeHasTakenFromAllTheOthers` and `UnevenSites.NothingIsMendedOntoARelayThatIsLeaving`, which failed before.
