# F713: an order got 200 after the game was over

**Found by** a tester, with `calls/order-confirmed-after-game-over`. The outcome lacked a confirmed command, or the result named a newcomer who never played.

**Cause.** The end is found in sealed state, which a silent player holds back by the window. An order was answered as soon as its tick was stepped.

**Fix.** The answer, and the word to a revoked client, wait until the order's tick is sealed and committed. Before the referee seals it, it asks whether the game was over at the tick before.
If so it logs `Overruled`: places and tickets go back to what they were, the result has no receipt, and the answer is `409 match_over`.

The game is still given an overruled order, in a step that by its own rules cannot change the outcome. Taking it out of its tick was dropped on paper: when the seal lags, or after a takeover,
that tick can be older than the window of a head that was published. So was asking the provisional state when the order comes, which neither a rewind nor the ticks before the order's respect.

**Cost.** While a present player sends no inputs, an order's answer takes up to a rewind window longer, and the 8 KiB of commands under way turn over that much more slowly. A recording may hold the new entry, which 0.6.0 cannot replay.

**Test.** `LastOrders.ReachTheGameBeforeItIsOverOrAreRefusedAndInNoResult`, half of whose runs kill the authority.
