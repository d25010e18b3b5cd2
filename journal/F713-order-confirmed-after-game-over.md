# F713: an order got 200 after the game was over

**Found by** a tester, with `calls/order-confirmed-after-game-over`. The outcome lacked a confirmed command, or the result named a newcomer who never played.

**Cause.** The end is found in sealed state, which a silent player holds back by the window. An order was answered as soon as its tick was stepped.

**Fix.** The answer, and the word to a revoked client, wait until the order's tick is sealed and committed. Before the referee seals it, it asks whether the game was over at the tick before.
If so it logs `Overruled`: places and tickets go back to what they were, the result has no receipt, and the answer is `409 match_over`.

The game never has such an order in its history. The authority leaves a tick's orders out whenever the state before it is over, in provisional steps too, so the verdict needs no correction of its own. Other seats go by the entry.

The first fix still gave the game the order, since that cannot change the outcome. Seed 10 of `sim --joined` convicted it: a confirmed state held an order that had been refused.
Dropped on paper: taking the order out only at the seal, when its tick can be older than a published head's window; and leaving it out in `Game::step`, which would break 0.6.0's recordings.

**Cost.** While a present player sends no inputs, an order's answer takes up to a rewind window longer, and the 8 KiB of commands under way turn over that much more slowly. A recording may hold the new entry, which 0.6.0 cannot replay.

**Test.** `LastOrders.ReachTheGameBeforeItIsOverOrAreRefusedAndInNoResult`, half of whose runs kill the authority.
It was seen to fail without the fix.
