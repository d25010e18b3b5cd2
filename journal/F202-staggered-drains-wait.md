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

**Fix.** The relay that began first goes first. A relay that begins to drain takes a turn, one above the highest that it knows of among the relays that are up, and tells it in the beacon's byte that said only that it drains.
Matches order leavers by turn, and then by number. All see the same order, and a relay that some match has let go has been draining for 1.2 s, so a later one has a later turn. No clocks are compared.
Of gaps from 0 to 1,600 ms in steps of 25, with either relay first, 10 of 130 waited before, and none does now.

**Left.** Two relays that do not hear each other take the same turn, and go by number as before. And two that are each needed by a match of only two seats still wait: each match needs a third seat at the other relay,
and a draining relay takes none. The later one would have to take seats while it drains, and an authority to count on a recruit that wants to leave. That changes who may be seated for every match, to end a wait that loses nothing, and was not built.

**Tests.** `InVain.TwoRelaysThatDrainASecondApart...` failed before. `InVain.TwoRelaysThatAreEachNeededByAPair...` is expected to fail.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
