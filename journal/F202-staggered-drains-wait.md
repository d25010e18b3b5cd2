# F202: two drains that begin just over a second apart wait for each other

**Found by** the work on the simulator's seed 23000094, whose [cure](K21-K22-K29-last-seeds.md) left this case open. A review saw that it had no test.

**How it shows.** In a story, three sites of one relay each hold eight matches. Two relays drain, and each is started again as soon as it exits. Of gaps from 1,000 to 1,500 ms, in steps of 25:

| Drains first | Still draining 10 s after the second began |
|---|---|
| Relay 1 | Never |
| Relay 2 | At every gap from 1,225 to 1,450 ms |

It has not been tried on real relays.

**Cause,** from reading `Membership::release_leavers`, not from a trace. With no spare site a match can let only one of the two go. It chooses 1.2 s after it last noticed a leaver, and takes the lowest number.
Matches notice at different times. Some let relay 2 go before they know of the other drain. The rest learn of it first, and let relay 1 go. No release is taken back, so each relay keeps a seat that waits for the other to return.

**Not fixed.** The order by number mended drains that begin together. No fix has been tried for this case.

**Test.** `InVain.TwoRelaysThatDrainASecondApart...` is expected to fail. The like wait for matches of only two seats, as in that seed, has no story.
