# F748: behind one dead link, joined standbys did not know each other

**Found by** a tester, with `dead-link-blocks-joined-failover`.

**How it showed.** The link between the standbys' sites had been dead for 65 s, or since before they joined. The match was `whole`, but stood still after its authority's death.

**Cause.** A joined relay learns of others from its near listed relay, which names only those that it hears. That one was behind the same dead link. No courier is sought to an unknown relay, and nothing that one brings from it is taken.

**Fix.** Shards report the joined relays that their seatings name. For each that does not answer, the directory asks three relays at random, four times a second (`joining::Missed`). One that hears it sends its introduction, and one that has its farewell sends that.
So a living fellow is known wherever a courier could exist, and a dead one is still forgotten.

| Also weighed | Why not |
|---|---|
| Only keep such relays | It does nothing for two that joined while the link was dead. |
| Ask the authority | It is the one that dies. |
| Have joined relays poll at random | They would waver between two mesh files during a reload. |

**Cost.** Twelve small datagrams a second from a relay that misses a fellow. It is a new message, so all relays need the release.

**Test.** `LongFaults.AWholeMatchFailsOverBehindADeadLink`. Its seeds 18 and 66 failed with every other fix in place, and do under the wrong rule `fellows-are-forgotten`.
