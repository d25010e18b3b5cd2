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
