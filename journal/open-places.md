# Open places

**Problem.** A studio's 3v3 game had to start with invented players and `replace` them later. The placeholders showed up in `former_players`, their invented round trips placed
the match, two matchmakers that chose the same index both got a `200`, and a lobby that waited over 60 s expired.

## Who chooses the place

| Option | Outcome |
|---|---|
| The backend names it, and `replace` gains a condition | Safe, but every race costs a look-up and another try. Dropped on paper. |
| **The authority chooses, among the places of the wanted team** | Built. A fill is an order, so it has the order's key, its single place in the log, and its answer only after the commit. The place is left out of the order's content, so a repeat matches. |
| The roster grows, or a fill sets the team | `init`, tickets, audiences of frames and spectators' keys all fix the roster. It would need a new ABI and a change in every frame's path. Dropped on paper. So a place keeps the team that it was created with. |

An open place is a place whose ticket 0 is revoked from birth, as after a kick. The paths of inputs and joins are therefore unchanged, a kick reopens a place, and the game gets
`TW_ORDER_REPLACE`, which modules of ABI 2 and 3 know. The result keeps each fill's key and place, so a repeat is answered after the save too.

## A refusal must stay one

The API promises that an order which got a 4xx never takes effect. Earlier refusals had grounds that last: the match is over, or a count is spent. "No open place" does not last, since a kick
opens one, and a late copy of the refused fill would then seat a player whom the backend has sent elsewhere. A kick of an unfilled place has the same flaw the other way round.
So both are logged as `entry::Declined`, and answered after the commit. The list is bounded at 1,024. Past that the match takes no fill, which makes both grounds last.
A first design counted them among the 5,120 orders, where a matchmaker that polls a full match would have crowded out kicks.

## Round trips

The authority logs the newcomer's round trips to the six sites that the match carries. A seat ranks them again when it copies its committed state, and when it takes office.
Placement then moves the match by its usual rules. Sites beyond those six, or outside the cell, are not considered: the others' round trips to them are gone.
Round trips are no part of an order's content, so a repeat may bring fresh ones.

## What failed

The first build wrote the new fields into every spec and snapshot, 4 bytes, and a byte for each player into every look-up. That flipped two stories that use no open place, `Links.NoMatchStallsWhenEveryLinkLosesAThirdAtOnce` (a gap of 1.06 s) and
`Links.ProbesCostNoFramesInTenRunsOnSuchALink` (one run thinned). Without the change, the first has gaps of 0.75 to 1.02 s on seeds 1 to 24, and fails on seed 17 (F465). The fields now take no bytes unless they are used (`spec/marked_parts.h`), as in results.

**Tests.** `OpenPlaces.*`, `RacingFills.*` and `backend.faults_test.Orders`. One seed in eight of the simulator opens most places, and sends two rival fills for each through any relay.
