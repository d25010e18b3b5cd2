# F21: players never heard of new entry relays or addresses

**Found by** the independent test of the operator's procedures, and for addresses by the one that tried faults from public bug reports. Replacing two sites' entry relays
as documented ended every match that came through them as `abandoned`. New tickets named entry relays that were known to be down. A renumbering cut off a player for good.

**Causes.** Three, with one theme: a ticket's addresses were taken for permanent.

| Cause | Fix |
|---|---|
| An entry relay has no seats, so its drain ended at once | It stays until the authority says, for each of its links, that the client has another to an entry relay that is well (`shard/players/ways_in.h`). Its Routes offer other entry relays, which the client adds |
| Tickets drew entry relays from the file | They go by the control plane's view, and count only relays that are well toward their two sites |
| A client takes only a Route with a higher revision, and a new address raises none | Once a shard has seen an address change, its authorities answer with the end of their log as the revision. Released clients follow that |

**Designs that were dropped.**

- *Wait for every link.* Safe, but each restart of an entry relay would take as long as its longest match.
- *Stop serving, and see who keeps knocking.* That stalls the very players whom it is meant to find.
- *Log the same seating again when addresses change.* Relays reload one by one, and a standby with the old file could give the new revision first, with the old
  addresses. The client would then keep those. Only the authority's word may be the newest.

Two relays that drain together must not each count on the other. The authority's view is a quarter of a second old, so it cannot decide that. It forgets a way as soon as it is
asked about it, and the second to ask is left waiting.

**A wrong guess.** The first version raised the revision always, since that needs no state. But a newer Route makes a client ask down all its other links, and the
stories of thin uplinks then failed: 57 inputs a second on their ticks, where 59 are required.

**A bug in that fix,** found by reading. The offers took the place of the seats in an ordinary Route. A client that goes direct can have an entry relay in its ticket, if a home
or a seat has since been made one, and it would then have dropped its links to the seats for that relay alone. Released clients would too, so the cure is the relay's: the offers
now come in a Route of their own, with no authority, which those ignore. Sending it with every Route added to the load of full links, so it goes every 2 s at most, except in a drain.
`AnEntryRelay.GivesAClientThatGoesDirectNothingToTakeForSeats` failed before.

**Left.** A released client behind entry relays cannot learn a new address, and a reload has nothing to wait with. Nor can a released spectator. Both need a new ticket, as the manual says.

**Spectators** were left out at first. Every 4 s their relay now sends its own address and those of two others that are well, drawn at random, and the client keeps the last eight that its ticket lacks. That is
about 100 bytes each time. Both spectator stories in `tests/stories/ways_in_test.cpp` failed before.

**Cost.** An entry relay sends the authority 30 bytes for each link every 5 s. Its drain takes seconds, or for a released client's last way in, the rest of the match.

**Tests.** `AnEntryRelay.*`, `EntryRelays.*` and `Addresses.*` in `tests/stories/edits_test.cpp`, and `ATicketHasTwoWaysInThatAreWell` in `tests/api/entries_test.cpp`. The first and third were run on
the old code, and failed.

`ReleasedClients.LearnTheNewAddressOfTheirRelay` shows what is left, and is expected to fail. Its client takes Routes as 0.4.0's does, which puts its ticket's addresses in place of a Route's if the ticket names entry relays. So no message can mend it.

Read again against 0.4.0: its player passes every Route through `within_ticket` before it looks at it, and its spectator has no case for a Route at all. No other message holds an address: a `Programme` names relays by id, and a `Challenge`
moves the client's end of a link. A link's far end is fixed when it is made, from the ticket. Only the old address, kept working, or a new ticket can reach such a client.
