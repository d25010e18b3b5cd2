# F33: a replaced player's input landed in its replacement's tick

**Found by** the independent test of the backend (`old-input-reaches-newcomer`).

**How it showed.** A client sent one late input to be moved, and then 70 that were refused. An order to replace it got the very tick that the moved input had
landed in, so the game credited that input to the newcomer.

**Cause.** The order's tick was put after the player's last 64 rulings, and refusals had pushed the one that mattered out of that ring.

**Fix.** The referee looks at the open ticks themselves, which hold every input that can still matter. It was the first thing that I tried, and costs nothing.

**Test.** `tests/match/order_ticks_test.cpp`, which was expected to fail until now.
