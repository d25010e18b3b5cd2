# F713: an order got 200 after the game was over

**Found by** a tester, with `calls/order-confirmed-after-game-over`. The outcome lacked a confirmed command, or the result named a newcomer who never played.

**Cause.** The end is found in sealed state, which a silent player holds back by the window. An order was answered as soon as its tick was stepped.

**The fix of 0.7.0.** The end of a game undoes no order that has had any effect. An answer waits until the order's tick is sealed and committed.

- A command acts only through the game. The authority leaves it out whenever the state before its tick is over, in provisional steps too. If that state is sealed so, it logs `Overruled`, which drops the tick's commands with their receipts. The answer is `409 match_over`.
- A kick, reissue, replace or fill shuts a ticket out as soon as it is logged, and so it stands. While the game is over at the head, none is logged. The relay that was asked repeats it, until the end is sealed (409) or a late input has undone the end (200).

**Still open in 0.7.0.** One of those four gets 200 for a tick past the end, if a late input then moves the end before it, or if the game ends between the head and the order's tick. That tick follows the inputs that the player has sent ahead, and any earlier order.
The result and the tickets agree with the 200, as in 0.6.0, but the game's outcome was fixed already.

| Tried | What failed |
|---|---|
| Overrule every order at the seal, and still give it to the game | Seed 10 of `sim --joined`: a confirmed state held a refused order. `Audit.RealRelays*` found three such orders in its game's history. |
| The same, but withhold it from the game, and give the place and ticket back | A tester's `refused-order-changes-outcome`: a refused kick had already shut out timely inputs, in 16 of 16 matches. And `refused-order-leaves-trace`: its presence item and its disconnect stayed. That is worse than the old bug. |
| Ask first whether the game is over at the seal, to save questions | `order-and-fault-lose-final-state`: after a crash in `result` that repeated the crash, and players got no final state. Now only what the replay has asked is asked. |

| Dropped on paper | Why |
|---|---|
| Hold the head until the tick before the order is sealed | Every kick would stop the match for up to a window. |
| Take a command out only at the seal | Its tick can be older than a published head's window. |
| Leave it out in `Game::step` | It would break 0.6.0's recordings. |

That wait at first had no bound. A tester kept a game's head over for good, with one player whose inputs were always late, and every kick got 504. It now ends once the first such head is sealed.
`UnsealedOrders.WaitNoLonger...` failed without that.

**Left to try.** Log every order as a late input would be, for the first tick that is not closed, when the state before it is final. That needs no `Overruled`. But the old ticket's later inputs must wait unjudged meanwhile, and keep their ticks if the order is refused or the authority dies.
Worked through on paper, it needs three more things. The head must stop a window past the tick before the order, or a pause closes that tick too. A game that breaks on such an order needs a new entry to withdraw it.
And the three checkers must allow a provisional state that lacks an order of an earlier tick. It was not built.

**Cost.** While a present player sends no inputs, an order's answer takes up to a rewind window longer, and the 8 KiB of commands under way turn over that much more slowly. An order that waits for the end is answered only when its relay repeats it.
A recording may hold the new entry, which 0.6.0 cannot replay. 0.6.0's entries mean what they did.

**Tests.** Three `LastOrders` stories give an order at each tick around the end, and half of their runs kill the authority. `tests/match/late_orders_test.cpp` has the late win and the crash in `result`.
Its three tests, and the story about an active player, were seen to fail with the design that gave places back.

## After 0.7.0: every order waits for the state before it

**The rule came first.** No order reaches a game that is over. Each checker got it, and convicted 0.7.0.

| Checker | How it tells | On 0.7.0 |
|---|---|---|
| The simulator's auditor | Witness's hash of orders differs between two confirmed states that are over | 10 of the 120 runs of `OrdersAtTheEnd` |
| `lab/check` | Its replay is over before the tick of an order that got 200 | 5 of the 40 runs with fills |
| The audit, `order-precedes-the-end` | Tracer had its quota before an order's mark | 2 matches of seed 1, with `--matches 40 --episodes 6` |

The backend's answers showed it in 14 of the 80 runs without fills. The auditor sees fewer, since it needs a confirmed state between the end and the order.

**Design.** A kick, reissue, replace or fill is logged as `Announced`, for a tick T. That lists it for the game, with its leave, and changes nothing about the place.
`Rollback` leaves both out whenever the state before T is over, as it did with commands. Once T - 1 is sealed and T is stepped, the authority logs `Enacted` or `Overruled`.
A successor finds the announcement in its ledger, and decides in the same way. `must_wait` and `seems_over_since_` are gone. An `Ordered` in an old recording is announced and enacted at once.

| Until it is decided | Why |
|---|---|
| The old ticket's inputs for ticks before T are judged as ever. | One of them may win. This is what the failed attempt lacked. |
| Its later inputs wait, among the kept ones, with their times of arrival. | They get their ticks if the order is overruled. |
| T is not closed, and the head stops a window past T - 1. The record that overrules seals no further. | Otherwise a pause closes T in the very record that frees those inputs. |
| Its joins, leaves, time-outs and commands wait, and so do other orders about the place. | The leave that the game was given stays true. Their senders repeat them. |
| It gets no frame with a head of T or more. | That view may hold what is private to a newcomer. |
| A fill goes to another open place, or else waits. | Rival fills need not take turns. |

It is enacted when T - 1 is sealed, and not T. Waiting for T would let the player who is being kicked hold everybody's seal for a window, since its inputs for T wait.
As it is, a kick of an active player is sealed in the record that steps it.

**A late input that would be moved to T or later is refused,** though it asked to be moved. In 0.7.0 it got no verdict at all. The audit convicted that in 37 matches, and now allows just this case.

| Instead, on paper | Why not |
|---|---|
| It waits | Inputs are taken in order, so timely ones for ticks before T wait behind it. A refused order would again change an outcome. |
| It is moved to T - 1 | Its verdict would say that it came earlier than it did. |
| The order is put off past it | A player could put off its own kick for ever. |
| It is logged, and taken back if the order is enacted | Its number is used, so a reissued client is owed a refusal all the same. |

**Also dropped on paper:** keeping the order in the authority's memory, and logging it as a late input once T - 1 is sealed. It needs no new entry, but each order costs a rewind,
commands must queue behind it, and a game that breaks on it has been published without it.

**If the game breaks,** an order that it has not stepped is dropped, with nothing to give back. If no state can be had to decide one, it is dropped too: 409 is then never false, and 200 might be.

**Cost.** A tick without orders tests two empty lists more. A silent player's ticket now works until the seal, up to a window longer, and its answer comes when it did.
A second order about one place waits for its relay's repeat, which comes every 200 ms.

**A wrong shortcut.** Closing ticks by the clock in the record that overrules, as every other record does, takes T from the inputs that waited. `OrderRaces` caught that at its ninth seed.

**Tests.** `OrdersAtTheEnd` throws orders at 120 seeded matches with late, idle and whole-world players, crashes and pauses. `OrderRaces` plays 1,500 matches at the referee,
through pauses and takeovers, and plays each with a refused order again without it: the win and the state must be the same. The wrong rule `order-past-the-end` puts the bug back.
