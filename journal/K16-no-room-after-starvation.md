# K16: a mesh with room says `no_room`

**Fixed in part.** One cause is traced on real relays, and [mended](#waits-are-kept-apart) at the second try. [False refusals](false-refusals.md) traces the one that is suspected here, and six more.

**Found by** the audit, on seeds 120001 and 120007 with `--step-us 200`, and by `burst.toml`. The burst has not been run again or traced.

**How it showed.** Two matches were refused, 2.0 and 2.5 s after a fault had healed. Since F50 and F51, seed 305 with that step has had 26 refusals,
2.4 to 2.9 s after all relays had shared one core. At the first of them they were 13 to 32% busy.

## Causes

**Costs outlast the starvation that raised them.** A seat's turns are timed by the clock, so a thread that waits for its core finds its game dear. The estimate then falls by a tenth of the way with each report,
times the square of the share of players who are there (F51). In the audit that share is about a half.

Seed 120001, on four cores at b08dac8, had 53 refusals in four spells, and broke nothing else. Three spells came 2.1 to 2.5 s after every relay had been starved. The fourth followed a cut and a full disk, and
its first match was limited to three sites. In each, the books came to 1.7 to 2.3 times the work that the relays could not give up, and no link had a limit. Part of that is meant, since absent players are booked too.

On the mock mesh, five relays play 24 matches, whose work takes five times as long for 4 s. The table gives the seconds from then until a match is taken. The audit allows 2.

| Busiest relay afterwards | All players there | Three quarters | Half | Half, with the fix that was undone |
|---|---|---|---|---|
| About 22% | 1.1 | 1.6 | 2.2 | 1.1 |
| About 32% | 1.6 | 2.6 | 4.8 | 2.1 |
| About 39% | 2.1 | 3.5 | 9.1 | 3.4 |

**Suspected: a starved machine looks like a full link.** Both seeds also ran at b08dac8, on sockets and with only two cores each, and had 486 and 461 refusals. Most of those show little, since the five relays' busy shares added up to
a median of 1.8 and 1.9. But in 65 of the 70 seconds with a refusal, three relays or more had found a limit to their links, which the audit had not narrowed. Some offered nothing at 20% busy. The audit's trunk proxy shared
those cores, and its queue would look like a link's. This has no test.

## Tried and undone

A report counted in full if it was under the estimate even with all its time charged to the players who were there. That gave the table's last column, which still misses 2 s.
It also made cheap reports count for more than dear ones. With a game that does most of its work in one period of four, and half its players there, the mesh took 77 matches in place of 56, and a relay
would have been 80% busy in place of 59%. A refusal can be repeated, and a match cannot be given back.

## Waits are kept apart

A thread reads its CPU time once for each report, and says how much of its load was waiting for its core. Costs are learned without that share, and divided by it as it is now. So while the waits last the books are
what they were, and when they end the books fall in a few reports, whoever is playing. Waits of under a tenth of the time stay in the costs: on an idle thread they are late wake-ups, which do not grow with the work.

Reading the CPU time around each seat's turn would cost two system calls a turn, and would leave the waits in the packets' cost. A host that is slow without making the thread wait is still taken for a dearer game.

A trial of five real relays had 20 matches with a step of 200 µs, and half their players gone. All shards shared one core for 4 s, and were 22 to 42% busy afterwards. Eight matches were asked for, from 1 to 6 s later. In one run each,
all eight were refused before, and none after: the relays offered room again within a second. The audit's seeds were not run again.

## A wrong guess

Seed 301 had 11 refusals near c5ecc41 and none near 298064e, which pointed at the standbys' hash of every tick (2f45663) or the games' own stack (45ec21d). Neither shows in a comparison side by side.
At the two refusals whose status was read, all four relays were 53 to 65% busy, one of them with only four seats, and the machine's load was 45 to 50.

| | 298064e | b08dac8 |
|---|---|---|
| Seed 301, once each, at the same time on two cores each: refusals outside faults | 0 | 0 |
| Creations that failed in a fault or a stall | 51 | 30 |
| The relays' CPU seconds, and the matches played | 119, 476 | 121, 444 |
| `tidewater-logic-cost --matches 24 --seconds 20`, both on one core: µs a match and tick | 17.1, 17.2, 18.3 | 16.5, 17.6, 18.7 |

**Tests.** `StaleCosts.AMeshOfHalfEmptyMatchesOpensSoonAfterItWasStarved`, whose mock threads report their waits, and `WaitsForACoreThatLastAreBookedLikeWork`. `AMeshOfHalfEmptyMatchesOpensSoonAfterItRanSlowly` reports none, and is expected to fail.

## A refusal waits for figures that stand

Each cause above made some figure lag, and a request was refused by the figure of its instant. So a thread now watches one number that they all move, and that matches do not: how many it could hold in all.
For a second after that has swung by a fifth, and while its books are far above its load, its beacon says so. A request that has found no room goes round again, for up to 5 s, while most of some site in its region say that.
It still takes any room at once, so one slow relay delays nothing. Nobody is admitted by other books than before.

A price is also capped by the last eight rounds of reports. It was by the last 9 to 16, as the runs happened to fall.

| Mock mesh | Before | After |
|---|---|---|
| Of a burst of 220, through a second of slow running | 193 | 211 |

**Cost.** A mesh that is full while its machines' speed swings takes up to 5 s to say so.

**Left.** The other nine are refused by a margin: a price keeps a fifth of its peak, which halves in 20 s. With the peak taken out all 220 were admitted. It stays, because a mesh that is asked for too much would then fill at
each lull of a host that has just shown that it can slow down. A request in the first 0.4 s after a long spell may also be refused, before any figure has moved. And a false limit of a link is waited out for only a second.

**Tests.** `FalseRefusals.NoneFollowsASlowSpellHoweverLongItWas`, `ARequestWaitsOutALimitThatAllLinksMeetForAMoment` and `Refusals.ComeAtOnceFromAMeshThatStaysSlow`. The first two fail without the change. `ABurstWaitsOutASecondOfSlowRunning` is expected to fail.
