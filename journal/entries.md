# Entry relays

## The problem

Every ticket and Route named the seats' addresses, so any player could aim at the relay that ran its match. And when a relay
died, its players' 1,200 datagrams a match-second moved to another machine's link. That is what collapsed the large runs
([scale.md](scale.md), item 15).

## The design, and what it replaced

A relay with no seat could already pass a player's datagrams on, as a detour. It asked the homes at every keepalive, and believed
the client about the authority. For every player of a launch that would be tens of thousands of look-ups a second (reckoned, not run).

| Choice | Taken | Why not the other |
|---|---|---|
| Who hides the seats | The entry relay, in the one function that sends a Route down a link | The authority would have to know which paths are secret, and a standby or a home could still tell |
| What the ticket says | Entry relays stand in the seats' places, marked by the site `*` | A new field would make older clients refuse it. The stories first passed with a client that knew nothing of entries. |
| Where tickets are rewritten | In the API, from the mesh file alone | The control plane knows who is up, but two sites in each ticket and the client's own choice make that needless |
| How placement avoids them | They are left out of each site's list of relays | A flag would have to be checked in every rule |
| How an entry finds a successor | It copies inputs to the standbys while frames stay away, and asks the seats | A successor cannot announce itself to entries that it has never heard from |
| A private address for trunks | Two sockets behind one port, split by the datagram's first byte | A second outlet would have gone through all the shard's logic. The price is one copy of each datagram sent. |

A backend may also name a relay that holds seats. I first meant to let it forward like an entry. But an authority whose players
all come through a standby hands off to it, and placement would then move the match back, for ever. So it is used only while it leads.

## Against direct paths

`scenarios/entries.toml`, and the same without entries, twice each in turn, on 12 cores of a busy machine. The table is in
[docs/entries.md](../docs/entries.md#what-they-cost). Entries cost about half as much CPU again in all, 5 to 6 ms at the median and
nine times the trunk bytes. They save the seats a third or more of their CPU and six sevenths of their datagrams.

Both of those runs with entries held the service level, and both direct runs missed `frames.on_time_pct` (99.63 and 99.84%).
Two earlier runs with entries, on 8 cores where the lab itself fell behind, missed it too (99.6 and 99.1%). One of those also had a
median lead of 25 ms.

I expected a failover to be quicker through an entry. It is not: the gap is the lease, whoever waits it out. Each forwarded input carries 31
bytes that name its match, connection and link, which is more than the input. A short handle for those is the obvious next saving.

## What failed

1. **A gap of 2.25 s in the first trial**, for one match of 426, when its authority and its entry died together. The match's clock had not
   slipped, so a successor was serving and no input reached it. The spare entry trusted its Route for 2 s, and made its copies only if the
   trunk to the dead authority would take the original. I did not establish which of the two it was, and mended both.
2. **A player stuck for good**, found by running the simulator with every player behind entries. A candidate named itself and lost,
   the client went on naming it, and the entry believed the higher epoch. An entry now goes by the seats alone. I could not script
   this as a story: mine passed before the fix too.
3. **Every simulated player behind entries** (`sim --entries`) first failed 20 seeds of 8,000, none with a wrong answer. The rest of this page is about those.

## When the way through an entry is dead

| What happened | Cure |
|---|---|
| An entry was cut from the authority but not from the standbys, and the other entry was dead. Its players waited for good, where direct ones go through a standby | The entry sends by way of a standby, once the standbys have answered for half a second and the authority has not |
| An entry on the deposed authority's side of a partition passed on that one's echoes, so the client kept coming back to it | A path whose relay has not named the present epoch waits 2 s longer for its turn. The longest gap in the story fell from 850 to 428 ms |
| The authority followed the client's choice onto a trunk that it knew to be stalled, and then blamed the player's line for the silence | It prefers an open trunk, and starts the player's stream afresh when it leaves a dead one |
| A frame that the trunk had no room for was dropped after it had been counted as sent, so later ones leaned on nothing | Such a frame is not made |

For the first I thought of a handoff to the standby that the entry can reach, and did not build it. Placement would move the match back, and it
does nothing if only the way up is cut, since the authority then hears of no player in need.

Seven of the first 10,000 seeds still fail, all by slow recovery. In most of them the player's round trip through its entry is over 200 ms, where frames are
spaced out by design. I guessed that the client stayed on the farther entry, and had it probe the other every second. It was on the better one
already, and I took that out again.

The simulator now also times inputs as they come off a trunk. Its first three complaints were all of a relay that rightly refused a sender whose site was
not yet back in its mesh file.
