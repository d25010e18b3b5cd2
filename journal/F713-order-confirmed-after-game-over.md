# F713: an order got 200 after the game was over

**Found by** a tester, with `calls/order-confirmed-after-game-over`. The outcome lacked a confirmed command, or the result named a newcomer who never played.

**Cause.** The end is found in sealed state, which a silent player holds back by the window. An order was answered as soon as its tick was stepped.

**Fix.** The end of a game undoes no order that has had any effect. An answer waits until the order's tick is sealed and committed.

- A command acts only through the game. The authority leaves it out whenever the state before its tick is over, in provisional steps too. If that state is sealed so, it logs `Overruled`, which drops the tick's commands with their receipts. The answer is `409 match_over`.
- A kick, reissue, replace or fill shuts a ticket out as soon as it is logged, and so it stands. While the game is over at the head, none is logged. The relay that was asked repeats it, until the end is sealed (409) or a late input has undone the end (200).

**Still open.** One of those four gets 200 for a tick past the end, if a late input then moves the end before it, or if the game ends between the head and the order's tick. That tick follows the inputs that the player has sent ahead, and any earlier order.
The result and the tickets agree with the 200, as in 0.6.0, but the game's outcome was fixed already. `LateOrders.ALateWinDropsTheCommandsOfATickAndItsKickStands` marks it.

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
