# Cells: a thread has a few fixed partners

## The problem

81,300 matches collapsed on 252 machines with no fault ([launch.md](launch.md)). One region's tunnels filled, its standbys moved to the next region, and in 20 s
all eight had followed. Twenty real relays on one machine showed the same, once each was limited to 1.5 times its steady packets: one pause of 2 s stalled players
for 24 to 31 s, and caused thousands of takeovers in the *other* region.

Trunk datagrams follow the peers and not the load. A thread with five peers sent 1,940, 2,440 and 2,640 a second at 20, 40 and 80 matches. With 2, 3, 5 and 7 peers
it sent 1,050, 1,530, 2,440 and 3,180. Placement had [penalties](placement.md#herds-and-peers-that-multiply) but no bounds. So after a fault threads gained peers, whose
datagrams caused more faults. Relays of eight and of seven threads needed no fault: `lane % threads` joined every thread to every other, for 24 peers in place of 5.

## The options

| Under that limit, with one pause | Outcome |
|---|---|
| Penalties, five runs | Peers went from 3 to between 9 and 12, and a third to half of the matches went missing |
| Twice the packets | Held, but a cloud's allowance is not ours to set |
| Pacing four times as strict | 12 peers, and 17% of the matches missing |
| Closed cells, but creations spill anywhere, four runs | Two collapsed |
| Closed cells, as a patch of 39 lines, four runs | 3.3 peers, and no stall |

The patch knew only equal sites. The rest of this file is what it took to keep its bound for any fleet.

## The design

- **Regions** are sites within 60 ms of each other, by complete linkage, split into parts of at most eight.
- **A region's cells have consecutive lanes**, and a relay takes one run of as many lanes as it has threads. `lane % threads` then meets each of its threads once,
  whatever the others' counts. So a seat need not name its thread, and ids, tickets and released clients are unchanged.
- **A region with too few sites borrows** threads, and a cell with no site to spare names a spare. Both are counted against the bound as it is planned.
- **No load or fault changes the plan.** It follows from the list of relays and a small gossiped map: the shortest round trips ever measured, and the last plan's runs.
  Each relay's own measurements would not do, since they differ, and grow under congestion. Only the number of peers depends on agreement, so it needs no consensus.
- **A member that is up counts**, however slow or full. A group takes a spare only while too few are up.
- **Standbys have a quota**, a little over the cell's mean. A thread also counts the seats that it has just asked for, which no report shows yet.
- **Admission** counts only the room of a relay's own cells. Couriers and tickets name the cell and a few fixed outsiders.

Deleted: the penalties for crowding, herds, a further partner and a missing heir, the line on which partners were found, and the forecast of a crowd after a failure.
Drawbacks are now ranked and not added up in milliseconds. `Placement.AfterAFailureNoHerdGoesToASitesIdlestRelay` once spread seats over a site's ten relays, and now has
five: with ten, the other five are in another cell and rightly get none.

## What failed on the way

| First version | What showed | Change, and its gain by itself |
|---|---|---|
| Tickets named a match's five homes, as before | A client that waits 500 ms asks them all, and each writes to the seats. So a stall brought peers from the whole mesh | They name the cell's relays and outsiders: at most 7 peers |
| A looser quota | Cells differ in load by up to 1.3 times, so a thread passed 1.5 times the best spread | Standbys leave at 1.12 times their cell's mean |
| Five seats in cells of five sites | The loss of a site put all their matches on one spare, at 111% busy | Cells of up to nine threads: 72% |
| Cells of seven beside a very large site | Three of its threads left four others to hold their standbys: 1.57 times the best spread, and 1.67 after its loss | Cells of up to eleven: 1.2 |
| New matches drawn by each relay's room | Among three sites, a cell with one site's odd relay got a third more matches: 1.58 times the best spread | The draw is divided by the cell's size: under 1.22 |
| Lenders ranked by their mean distance | With five seats, Brazil borrowed Quito and Medellín, and 7.4% of a world's relays led far-flung groups, against 2% without cells | By their longest: 2.0%, which is Cape Town |

For the last, I had expected the bound on partners to be what kept the near lenders away. Ranking far-flung lenders below that bound also gave 2.0%, but left
cells 4 ms wider and added nothing to the simpler change. Greedy choice by the longest link was as narrow as the best possible in all eight small regions that I searched.

A wrong alarm: the real relays of the fan-out test refused a quarter of their matches at 15% busy. That was not admission by cell. The fixed cost of handing a batch to
a game's child was booked to matches without players, and scaled up with them.

## The bounds, and what they cost

`mesh_scale launch` with measured round trips, 204 relays and 24,000 matches, one run each. Frankfurt dies and returns. Each pair is 0.5.0's placer under the same
measures, and then cells. The best spread counts no thread as holding under 40 standbys.

| | Most partners | Standbys over the best spread | Busiest relay, % | Standbys' distances before, ms | Far-flung at worst, % | Mean regret without Frankfurt, ms |
|---|---|---|---|---|---|---|
| Three seats | 21; 12 | 3.76; 1.36 | 64; 67 | 16.9 and 38.1; 18.1 and 40.8 | 1.2; 0 | 0.49; 0.61 |
| All pinned | 22; 12 | 3.77; 1.30 | 63; 65 | 17.0 and 38.1; 18.1 and 40.7 | 1.1; 0 | 0.48; 0.61 |
| Five seats | 27; 11 | 3.25; 1.38 | 63; 73 | 16.8 and 67.5; 17.1 and 72.9 | 5.2; 2.9 | 0.68; 0.64 |
| Each with its four nearest `sites` | 15; 11 | 2.66; 2.60 | 104; 104 | 16.7 and 35.4; 17.2 and 35.9 | 0.1; 0 | 0.20; 0.20 |

Regret at creation was nil in all. With three seats, only threads beside Frankfurt passed 8 partners. With five, Miami had 9. The last row's spread is measured against
sites that its matches forbid, but its 104% is real: admission overbooks a large site's three allowed neighbours, with cells or without.
The map was revised some 20 times in a new mesh's first 10 s, which doubled the control plane's bytes meanwhile.

With 1,000 relays and 120,000 matches, one run kept to 12 partners and reached 1.49 times the best spread, which leaves no margin. The busiest relay was at 69%, and every group was whole in 0.6 s.
No match was refused or lost, and none moved outside the cells that were struck. It took 28 CPU-minutes and 18 GB.

On real relays, a mix of eight and seven threads gave 4.7 peers a thread, and 0.96 times the datagrams a match. Among twenty relays, a pause and the loss of a site left
at most 4 peers, 1.11 times the busiest relay's datagrams, 1.17 times the mean of standbys, and no match thread's datagram for the other region.

**Entry relays pass their bound of four more peers.** A thread has one for each site by which its players come in. With four sites it had 7 peers in all, and with eight it had 14.
To hold it, players would have to enter further from home than their nearest site, which the API promises them.

**The slowest takeovers are slower.** In `failover.toml` with 200 matches, on a busy machine:

| Gap, ms | Median | p99 |
|---|---|---|
| 0.5.0 | 117, 117, and 127 when the lab fell far behind | 208, 194, 995 |
| Cells | 126, 121 | 259, 261 |

`world.toml` with 200 matches had a longest gap of 529 ms twice with 0.5.0, and 537 and 576 ms with cells. The last run's lab fell far behind.

## Tried and taken out: a loose quota for few standbys

The quota levels standbys fully, though 1.5 times is allowed. In the mock mesh with that scenario's load, 41 of London's 108 groups had a seat in Milan, which a takeover must then
reach three times. A quota of 1.3 times the mean, up to 60 a thread, left 11, and 1.45 left none. On a third of the scenario, 1.45 gave a p99 of 210, 193 and 227 ms beside 0.5.0's
212, 212 and 211. Two runs of the whole had 195, and 259 from one fault.

But a mesh that was full in memory then failed to seat every match again after a loss, and the herd test reached 1.59 times the mean. Allowing it only on relays under half
full mended the first and not the second. So the quota stays tight, and the tail stays. The next thing to try is to level by cell at creation, where the spread is lost.

## No levelling where standbys are few and room is ample

Levelling by count guards against herds, and against a reserve that runs out. A thread with under 60 standbys and 30% of a core to spare risks neither, so it is now never over its quota. Its spare counts memory and links too.
Unlike a looser multiple, this changes nothing at a launch's loads, where the herd test runs.

| | Before | After |
|---|---|---|
| London's groups with a seat in Milan, of 120 in the mock mesh | 25 | 0 |
| `failover.toml` with 200 matches: gap in frames at p99, ms | 172 | 127 |
| The same runs: gap in confirmed ticks at p99, ms | 220 | 249 |

Those are one run each on a busy machine. The last row is the fourth worst of some 330 takeovers, and any one player's stall holds confirmation back. So I no longer think that it shows placement, though the 260 ms above was put down to that.
Raising the floor from 20 to 50 for every thread left a mesh that was full in memory short of seats, as before.

## Tried and taken out: admission by the sites that a match allows (F312)

Eight European sites in the mock mesh, 60 relays and 3,900 matches, each with its four nearest `sites`. Frankfurt dies. Two seeds each.

| | Refused | Busiest relay, % |
|---|---|---|
| As it is | 0, 0 | 133, 132 |
| A neighbour's loss is covered only by the allowed sites too, and without a large site's margin | 211, 188 | 114, 112 |
| And those are charged for the new seats that the others would have taken | 434, 425 | 106, 110 |

With 204 relays at 48 sites the second row was worse: 127% against 116%, and 15 partners against 14. London is in nearly every list, so it ends with a seat of nearly every match, which a sum over sites hides.
Its reserve must count the matches that *name* it and have no seat there. Only their authorities know those, so beacons would have to carry them.

Without `sites`, seeds 1 to 3 at 204 relays had 1.55, 1.49 and 1.28 times the best spread of standbys with the last section's rule, and 1.48, 1.54 and 1.34 without it. After F150's last change the first two had 1.57 and 1.50.
So the bound of 1.5 can be missed (F410). The seeds near it had at most 9 partners and the other had 12, which points at the plan of cells.
Among the eight sites it was 1.31 and 1.37 with it, and 1.32 and 1.45 without.
