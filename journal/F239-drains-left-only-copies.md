# F239: drains exited 0 with the only copies of results

**Found by** a trial that shrank a mesh as a studio would: four sites of three relays, two of each drained in turn and left in the file.

**How it showed.** Every drain exited 0. A fifth of all results then answered 503, and so did look-ups of matches in play, which could not be ended or saved either.

**Cause.** Homes follow the mesh file alone, and a drain never asked who else had its results. The feed had the same hole once its three keepers had drained.
So had a mesh with one relay a site, if the homes that stayed had missed a result and repair had yet to bring it.

## What was built

**Results.** The last step of a drain takes no more results, and asks each home that stays for one more pass of repair (`HandOver`). A slot is done with once any of them has finished.
Normally that copies nothing. Only if no home stays is the slot listed for a *stand-in*, which fetches it by the same pass. There is no new transfer.

**Duties.** A drain that leaves a slot fewer than two homes marks its relay *away*, and others then take whereabouts and results in its name.
[K32](K32-saving-waits-for-homes.md) shows the trap: the homes could come back and deny what was saved without them. The rule that avoids it:

- A result is saved once two homes cannot deny it. A home cannot if it holds it, or if relays of two sites took it while they knew that home to be away.
- A relay that is away denies nothing. When it returns it denies nothing until it has compared with every relay, and each comparison first tells the other that it is back.

So it is the home that asks the stand-ins, once, and a reader's denial needs no more than before. While nobody is away, none of this runs.

The state is a count that only its relay raises: present, away, returning. It is in `layout`, and any relay may pass it on, since the highest is right.
Two holders are needed so that one disk which has forgotten a return can do no harm.

## What I dropped, on paper

| Option | Why not |
|---|---|
| Take a drained relay out of the roster, and let custody move its results | Every relay must agree on who has drained. A return moves the store back, and a mesh that is stopped relay by relay shrinks to one home. |
| Stand in for any home that is silent, and have every denial ask the stand-ins | It would also cure K32. But a home that is only cut off goes on denying, so each denial needs nearly every relay to answer, for ever. A stand-in with a new disk cannot tell what it lost, and a result can move between two answers. |
| Only a home's site-mates stand in | No help with one relay a site, which is how a large mesh is to be listed. |
| A fixed few stand-ins for each slot | A mesh that shrinks far runs out of them, and its drains fail. |
| A plain flag, "has left", in place of the count | A relay that restarts could learn it again from one that missed the return. Without passing it on, a relay that was down during the drain could never stand in. |

## When the mesh is stopping

Recordings stay on the disk only if every other relay has drained. For results, which every relay holds, that would make each stop of a mesh with one dead relay take a minute and fail.
A relay that has nobody left counts the mesh as stopping if a draining relay of another site has answered since the last one fell silent. A relay that is cut off never meets that test.

## Costs and limits

- A drain takes a few round trips more. One that is cut off, or whose fellows were all killed, waits a minute and exits with 1 if it holds results.
- Stopping a mesh one relay after another moves all results to the last. Stopping them together moves none.
- Old results go to one stand-in. If it dies they are `unavailable` until it or a home is back.
- Ids whose homes are away cannot be denied, and an expired result with one holder left is `unavailable`.
- A stand-in keeper knows no cursor, so the feed is `rewound`.
- Homes that are dead, and not drained, get no stand-in: K32 stays.

**Tests.** `Drains.*` and `StandIns.*` in `tests/control/drains_test.cpp`.
