# F1063: matches moved to a relay with an old mesh file, and were fed as lost

**Found by** a tester, with `old-image-stops-mesh joined`, in 0.6.0 too. Of 60 live matches, 25 could not be looked up or ended, and were fed as `presumed_lost` until that relay was stopped.

**Cause.** It was nearest to their players, so they were handed to it. It told the homes of its own file, and dropped the datagrams of newer relays.

**Fix.** A relay with other homes than ours stays on probation, so no match moves to it by choice. A drain or a failover can still make it the authority, since play comes first.

**Cost.** Such moves wait while a file is being rolled out.

**Test.** `ARelayWithAnOlderFile.F1063IsHandedNoMatch...` failed without the fix.

## The matches that it founds or inherits

**Fix.** Two things are passed on by relays that both sides list.

- An authority that tells a home, or a standby's relay, with another layout also says which homes it tells. The receiver tells the rest of its own.
- A question for a seat that seems down also goes through another seat of the match. The authority answers a visit or an order from a relay that its file lacks, since the courier lists that one. It takes no result or announcement so.

| Not chosen | Why |
|---|---|
| Call it unable to hold any seat | On three sites, every roll-out would cost each match its third. |
| Offer it a creation last | It could still inherit, or be asked by a backend itself. |

**Cost.** While files differ, an announcement to a relay with another file is 10 to 20 bytes longer, and is copied to each home that only the receiver knows.
A question for a dead authority is sent twice. Where the old file has too few of the homes, the result is saved through the seats' disks: 9 s in a trial on nine relays.

**Open.** If all the match's seats and old homes have the old file too, nobody is there to pass anything on. Newer relays then say `unavailable`, as they would across a partition.
The cure would be to take datagrams from unlisted relays, which is what keeps removed ones out.

**Tests.** `...F1063FoundsNoMatch...` and `...F1063LeadsMatches...` failed without the fix. The order in the second was added afterwards. `RelaysWithAnOlderFile.F1063...` is expected to fail.
