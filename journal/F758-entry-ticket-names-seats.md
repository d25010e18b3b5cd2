# F758: a ticket through entry relays named a seat's machine as a gateway

**Found by** a tester, with `viewers/entry-ticket-names-seats`.

**Cause.** Gateways were chosen among all relays, whatever the ticket.

**Fix.** Such a ticket, and the offer of an entry relay's gateway, name only entry relays' gateways. A ping ticket does so for each site that has one.
If no entry relay has a gateway, the others are still named: that file leaves browsers no other way in, and every ping ticket has to name them. Private relays cannot have one.

**Cost.** These players have fewer gateways to choose from.

**Test.** `TicketGateways.APlayerBehindEntryRelaysGetsOnlyTheirs`.
It was seen to fail without the fix.
