# F906: timely inputs were refused as out of order at a match's end

**Found by** `Audit.RealRelays*`, in four of seven runs, as `verdict-has-grounds`. A tester repeated it with `overruled-order-refuses-inputs`. The judge was right, and is unchanged.

**Cause.** A join puts the player's earlier stamps out of order. A join after the final tick did so too, though it is in no history. Two paths led there.

1. F713's first fix (1e487e8a) undid a kick, reissue or replace that came after the game was over. The client joined again, past the final tick. In all three convictions whose order is on record, the input's stamp is the refused order's tick. 0.6.0 does not have this path: the script showed 0 of 10 there, against 7 of 10.
2. A player who had timed out came back between the final tick and the result. Its 63 open inputs were called out of order. No audit run is known to have shown this. By reading, 0.6.0 has it too.

**Fix.** The first path went with [F713](F713-order-confirmed-after-game-over.md)'s second fix, which undoes no such order. For the second, the referee says `MATCH_OVER` to the inputs of a player who joined after the final tick.

**Not covered.** A game's fault can withdraw a join after inputs were refused for it. They stay out of order, which was true when they were judged. No run has shown this.

**Cost.** Two comparisons for an input that is not early. Such inputs no longer count as refused in the result.

**Tests.** `LastInputs.AreNotOutOfOrderForAnOrderThatCameTooLate` failed at 9 of the 16 ticks around a game's end before the first fix. `LastInputs.AreNotOutOfOrderForAReturnThatCameTooLate`, which gives no order, failed at 16 of 32 on the same build.
