# Rules behind the manual

The manual once stated every rule that a bug had added. These are the ones that left it for 0.6.0, because no studio would act differently for knowing
them ([why](reading-the-docs.md#the-third-reading-for-06)). They held on that day. Each duration has its reason beside it in the code, and failover's are all in `src/group/timing.h`.

## Failover

**Clocks.** A successor's clock is never ahead of its predecessor's: it allows for 3% of drift since its last record. A game whose steps outlast its ticks slips as a
paused match does. So that other matches go on, its turn begins no further tick after 20 ms, or a tick's length if that is longer.

**Starved threads.** A thread is starved if it has gone over 50 ms between turns three times, with no 50 ms of smooth running in between. It then bears with a peer that also stalls
for eight times its own turn, up to 1.2 s, since a round trip between starved threads takes several turns of each. It hands no match to one that stalls for long. That ends after 250 ms of smooth
running, and a live peer then gives back all but 600 ms of that support. Only starved threads promise support for over 900 ms.

**A clock that stood still,** as in a paused virtual machine, would make an authority overrate its lease. So the lease also ends when a pulse says that support
has run out. And a player whose own clock shows the pause gets no frame until the standbys have taken a new record.

**Forwarded frames** take their lease along, of at most 600 ms. The trunk's usual delay and 100 ms of queue count as part of the player's line, and any
further delay comes off the lease. A longer delay becomes the usual one once it has lasted as long again, or 2 s.

**Elections.** A seat that missed a change of seats lets the others choose first. An heir whose predecessor left a bad line does not blame its own for 3 s, since all lines may be bad.

**Couriers.** Two threads that lose each other each *knock*: on the trunk, and by way of one relay of the cell after another. If only a knock that went round is answered, that relay is the courier.
Standbys whose threads exchange no pulses knock once a second, so that an election needs no new flow through a firewall.

**Trunks.** For a round trip after either end has restarted, the receiver may be unable to tell the other's datagrams from replayed ones. It then takes only the players' inputs in them,
which count once however often they come. Such a datagram is no sign of life, of a relay or of a player. A trunk whose round trip grows by over 250 ms is queued: the seat behind it is a poor heir,
and a drain does not leave the majority to it. After about half a minute the delay counts as a longer route. Records of over 1 KiB cross in slices. The receiver keeps those that came, and the
records behind a missing one, so a repeat need only fill the holes.

**Handoffs for lost frames.** With views of several datagrams, an authority hands off if most of its players, and at least two, report over 10% loss. A successor that hears the same blames their own
lines and stays, and so would its standbys. That ends when three quarters of the players have been well for 3 s.

**Who takes a seat,** best first:

| Who | Until |
|---|---|
| A relay of an unused site | |
| Nobody, if a courier reaches the standby, or a full link is all that delays it | An unused site is in reach. |
| A second relay of the site with the fewest seats, the authority's own last | An unused site is in reach. |
| Nobody: a dead seat stays in the group. A draining one is let go if a majority stays, and a seat that was dropped for its silence gets its place | Any relay is in reach. |

A group of five that is born with fewer sites in reach has three seats until five are up. Drains take turns, earliest first. If the first cannot leave a majority behind, a relay that leaves later takes a seat for it.
A seat that nobody can replace is let go only if those that stay hold the present seating, and have answered within 400 ms and since their relays last restarted.
A match with `sites` follows a renamed site only by numeric addresses, since a DNS name could hide a move.

**A successor whose state is wrong** keeps a silent seat for 3 s, since that may have the only right one. Meanwhile it grows a group of three to five, if it has the sites.
If it has only one relay to spare, it *benches* the silent seat: the spare takes its vote, but it keeps its state, and gets its place back if it returns in time.

**Bounds.** The authority keeps up to 8 MiB of records behind a snapshot that is moving. For a lagging standby it keeps up to 1,024 records, while they are smaller than the state.
While nothing commits, it holds at most 4 MiB of a match's states, or three windows of them if that is more.

**A roll call** asks the relays of the seat's own group first, and every relay that can hold a seat only if no majority is left among those. Its answers count only if their mesh files name the same such relays.

## Placement

- If a cell's trunks fail, or its players wait for 500 ms, couriers and players try fixed outsiders, up to eight threads in all.
- A site is very large, and its neighbours may have 12 partners, from 3.5 times their threads. A thread should hold at most 1.5 times the standbys of the best spread, unless `sites` forbids that. A partition, or the loss
  of most of a cell, can pass both bounds while it lasts. Each site at which its players use entry relays adds a peer, or more if it has more entry threads than the region has cells.
- A founder draws an id whose homes it can reach.
- While a relay is sending 6 MiB of new matches' states for each thread, a creation with a state of 256 KiB or more waits up to 1 s and then moves on, unless it is pinned.
- A game that proved dear is tried again within a minute, one match at a time. Waits for a core count as load only while they last.

## Results

- The feed reports no loss while a seat, a home or a former home of the match is up with another mesh file.
- A keeper of the feed is caught up only once it has also copied the others' logs of endings, unless both other keepers have.
- Repair refills an empty disk faster than it mends an old one.
- The date that homes fix for an undated result is the middle of their copies'. A mark of 0.5 may be wrong, so it takes two, and not copies of one.
- A backup has no marks, so after a longer retention `expired_through` hides what it brings back. That line counts once most sites have it, and a copy is `unavailable` while that is in doubt. Nothing is ever emptied for it.

While the homes change:

- A home says that it lacks a result only once it has compared with every relay, entry relays aside, under the new file. That also tells it of the matches that are lost.
- A relay that hears from new relays which its file lacks logs `unknown_relay`. If they could create matches without its mesh, it denies none until it has reloaded, or they have been silent for two minutes.
- A new relay that has never heard from some site seals the ids that it draws, with three bytes that are a hash of the rest. An older mesh that could be the silent part never denies such an id, even beyond a partition.
- An authority tells the new homes where its match is, and also former ones that have yet to reload.

## Recordings

A copy is as old as its source, and no step of a calendar changes an age. The recordings of 0.4.0 and earlier have no dates, and are aged by how much the relay wrote after them.

A relay that drains has the others verify their copies' checksums. It lets a recording go only if a full home with a like budget has evicted it and keeps next to nothing as old, and no relay has room to spare.
Unless it is full itself, every other relay must also be up, staying, and full on a like budget.

## Load, games and spectators

- A starved thread ignores clients' probes of their paths.
- A thread never sends over 10,000 part-filled trunk datagrams a second. In trouble it sends at most a fifth more than in health, or 1,800.
- Admission books a lost site's entry load wherever its players keep their other links.
- Inputs, commands, events, the result and a spectator's scenes all use smaller datagrams when larger ones go unanswered.
- Once a match has diverged, relays ignore the marks of its `marking_step`.
- A spectator's relay counts as cut off when it hears no other site, or has lost half of the sites and all the match's seats.
- A relay that begins to show a match gets its last 10 s of events if the seats have been keeping them for another relay. Up to 256 KiB of them come with the state, at 12 bytes more than each holds. For the rest the relay replays those seconds.
