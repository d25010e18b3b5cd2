# F873: a ping ticket named relays that hold seats

**Found by** a tester, with `ping-ticket-names-seats`.

**Cause.** At a site with no entry relay, the ticket named a public relay, which might then lead the player's match. Its gateways were chosen likewise.

| Option | Verdict |
|---|---|
| Keep such players' matches off the relays that ping tickets name | A site often has one relay, and a match needs three sites. |
| Leave those sites out if the call asks | Every backend that was written for 0.6.0 would go on showing them. |
| **Leave them out unless the call says `"entries": "none"`** | Built. Replacements and reissues have the same default. |

**Cost.** Placement estimates a site that was not timed, by way of those that were. That is right for a player behind entry relays. A direct player is placed worse, or cannot ping while all entry relays are down, unless its backend adds the key.

**Test.** `EntriesTest.F873APingTicketNamesNoRelayThatHoldsSeatsUnlessAskedTo`. It replaces a test of the control plane, which the fix is above.

## Open: once every joined entry relay has gone

The default goes by whether the mesh has an entry relay now. These were weighed, and none was built.

| Option | Why not |
|---|---|
| Remember that there was one, and answer `503` | Nothing tells an outage from entry relays that were stopped for good, or for the night. Every backend of 0.6.0 would then get no ping ticket, for its direct players too. |
| Remember it for some minutes | It has that cost for those minutes, and an attacker waits them out. |
| Have the match remember how each player came in | It changes the log's format, and does nothing for pings. |

One entry relay in the mesh file avoids it, even while that is down. By reading, a repeated creation or order also names seats then, though it says `"nearest"`.
