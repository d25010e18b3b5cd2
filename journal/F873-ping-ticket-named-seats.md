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

## Once every joined entry relay has gone

Up to 0.7.0 the default went by whether the mesh had an entry relay at that moment. So whoever knocked out the joined entry relays was shown the seats a minute later, by the next ping ticket or reissue.
A repeated creation or order named them too, though it said `"nearest"`.

| Option | Verdict |
|---|---|
| Remember it for some minutes, or for the longest match | An attacker waits that out. |
| Have the match remember how each player came in | It changes the log's format, and does nothing for pings. |
| Let entry relays join only if the file lists one | It has no state, but every such mesh would need another machine before it could upgrade. |
| `hide_seats = true` alone, which `mesh check` demands | It has no state either, and covers the time before the first join. But the operator who does not know of the line is the one who is exposed. |
| **Remember for good that one has joined. `hide_seats` overrules that either way** | Built. |

The last two differ in who must write a line, and what happens to one who does not. With the line alone, it is whoever relies on entry relays, and the failure is a silent leak that cannot be taken back.
With the memory, it is whoever gives them up or stops them for the night, and the failure is a `503` that names the line. Nothing tells that from an outage, which is why 0.7.0 did not build it. We now prefer the loud failure.

`layout` keeps the fact, and beacons pass it to listed relays that lack it. It only ever becomes true, so no order of messages matters. Joined relays get it with their terms.
Taking a listed entry relay out of the file is the operator's own word, and is not remembered.

A call is refused before anything is done. If the last entry relay goes while one is under way, its ticket names those that there were.

**Cost.** A backend that pings for direct players without `"entries": "none"` gets no ticket while such a mesh has no entry relay. A beacon of such a mesh has five more bytes.

**Not covered without `hide_seats = true`.** The time before the first entry relay joins, the loss of every listed disk, and a relay with a new disk until it has heard one of the others.

**Tests.** `Joining.F873*` on real relays, `HiddenSeats.*` on the mock mesh, and `EntriesTest.F873*`. They replace a test that gave the API two views by hand, which no memory below the API could pass.
