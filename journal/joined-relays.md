# Relays that join and leave by themselves

## The problem

Going from 4 relays to 12 and back took 5 edits of the mesh file, 32 reloads and 4 waits, and moved stored results each time. Ids had 16 bits and
could not be reused, so 1,000 machines that come and go would use them up in three months. And four mechanisms waited for "every relay that can hold a seat":
repair, the search for a recording, the roll call of a seat that has lost its group, and the proof that a match is lost.

## Ids

| Option | Verdict |
|---|---|
| Listed relays lend 16-bit ids, and take them back | Two lenders across a partition, or one with an empty disk, lend one twice. A paused borrower wakes under another's id. It needs consensus and leases. Not built. |
| Random 16-bit ids | Among 1,000 relays, one start in 65 collides. |
| Long ids, and a table of short ones in each match's log | Entry relays, spectators and tickets name relays that hold no seat, and so have no place in such a table. |
| **Long ids whose first 16 bits are what clients see** | Built. |

An id has 52 random bits, and is drawn at each start. Trunk keys, seats, votes and every message between relays use all of it. A listed relay
has an applicant draw again if its first 16 bits are in use, so two share a number only if they apply in the same quarter of a second, or across a partition,
and then once in 32,768. A client would take both for the authority, which costs it a detour at worst.

A joined relay's trunk header is 5 bytes longer. Its pieces are as much shorter. A listed relay's datagrams are as they were.

## Membership

| Option | Verdict |
|---|---|
| Gossip of records with incarnations and tombstones, as in SWIM | Tombstones must expire at about the same time everywhere, or the dead come back. And one relay's bad line would remove others from everybody's mesh. |
| A log of changes, pulled from a mark | A relay that forgot another by itself would never be told of it again. |
| **Pull what the source sees for itself** | Built. |

Four times a second each relay sends one other 64 digests, and gets the pages that differ. A page has only the relays that answer the source's own probes. So hearsay goes one
step, a dead relay cannot be passed back and forth, and there are no tombstones to agree on. A relay is forgotten after a minute with no answer to us or to our source.
It comes back by introducing itself, as it did at first. With no listed relay in touch, joined ones forget nobody, since nobody would introduce them again.

The same poll brings a joined relay the mesh file's settings. These datagrams do not use trunks: an applicant knows no id to derive a key from, and in a rotation
the answer must be sealed with the asker's secret. Builds come by the transfer that F238 made.

At first any holder of the old secret could fetch the new one, so a rotation no longer shut out a leak, even in a mesh with no joined relay. Now both are told only to a holder of the new one, or
to a relay that had joined before, at its recorded address. One that slipped in as the rotation began drains and exits. A listed relay that restarts amid a rotation knows neither
which secret is new nor who came first: it admits no applicant, and trusts the relays that it hears in its first minute, if the mesh has had any.

## What forgetting may decide

- **Stored data** concerns listed relays alone, so repair, searches, the feed and hand-overs loop over `Mesh::listed()`. A joined relay compares once with each, as an entry relay does, since a
  founder must know the former rosters.
- **A result** that its authority has not saved goes from a listed seat to its own disk. A joined seat saves it to the homes itself, and does not drain until it has.
- **A loss is never proved** in a mesh that has had a joined relay in the last 25 hours. We first meant to prove it when every joined relay was in touch or had said farewell.
  But two relays can join beyond a partition and take a match's seats, and the listed relays that knew them can restart. Having the homes note each recruit first would make failover wait
  for them. So each listed relay keeps one bit in `layout`, and says it in its beacon. The feed reports the loss as before. The bit is lost only if every listed relay that
  heard of a joined one loses its disk.
- **A roll call** asks joined relays, and counts a silent one as alive, for its first minute. Then it asks the listed ones alone, since among 950 spot machines some have always just vanished.
  So a draining relay gives up the deciding vote of a match that has stood still for over a minute, and any other after five. Its players give up after two.

## Traps

- A join cannot simply be a reload of the mesh file. That probes every relay: a million probes a join, among 1,000.
- A relay that comes back has every recording checked against it. For a joined one that would be a sweep of every disk at each join.

## Tickets (F250)

A ticket that names a joined relay also names two listed ones. Listed relays can be replaced too, and then a restarted player heard nothing for two minutes.

| Option | Verdict |
|---|---|
| A client that reaches nobody closes after 15 s, and asks for a new ticket | Released clients gain nothing, and a player whose own line is down loses its two minutes. |
| **The last relay of a match's tickets drains only when the match has ended** | Built. A match's spec has the listed relays of its first tickets, and its authority's beacon names the last that is left in the file. |

It does not cover relays that are all drained before any is taken out of the file, since a drained relay may be about to restart, nor each player's own entry relays.

## What the simulator found

- Two ways from an authority to its own players passed whole ids, which 0.5.0's clients would drop. Nothing failed but three frames of a story, so the wiretap now checks every route.
- 3 of 3,000 seeds stalled for good, in an election that does not depend on joining. A deposed authority with a long stale log and the last standby each took the other's log for lagging, so both stood. They
  disagreed on who the last authority was, so both yielded. Lag is now judged alike by all, and of two rivals whose logs end in different epochs only the older yields.
