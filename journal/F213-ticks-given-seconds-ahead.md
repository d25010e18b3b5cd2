# F213: after a standstill a player was given ticks seconds ahead, and then none

**Found by** a sweep of the simulator at e410794. Seeds 41018606, 41037023 and 41080352 each had a player who waited 5 to 6 s.

**How it showed.** Frames came as usual after a standstill of about 7 s, but the player sent no inputs. Its client had given a few ticks far ahead of the match, and no tick is given twice ([F43](F43-tick-given-twice.md)).

| Seeds | Cause | Fix |
|---|---|---|
| 41037023, 41080352 | A paused authority woke, read the commit of a join and answered it before its clock had slipped. The `Standing` said that tick 500 was due, and the next head was 165 | The `Standing` goes by the clock with any slip that is due, as verdicts do. This helps released clients too |
| 41018606 | Probes had sat out the standstill. The client took 4.4 s for its round trip, and set its clock that far ahead of the first head | The clock believes a round trip of at most 1 s |

Such probes could still cost a player a second without ticks. So after a slip, the clock now believes at most 200 ms more than the round trip that it knew before, and the rest by degrees.
The same limit at all times made a player late whose way in had really become 340 ms longer, and failed `FarEntry.ItsDistance*`. The fault is in the client, so released libraries keep it.

**Tests.** `Slips.APlayerWhoseJoinSatOutTheAuthoritysPause...` and `Clock.GivesTicksAgainWithinASecond...`. Both failed before. The second now has the limit that it was expected to miss.

**A wrong guess.** I first blamed the round trip for all three, as in [K22](K21-K22-K29-last-seeds.md#k22-a-clients-clock-that-never-settled).

## F352: one wild lead

In seed 90115410 a paused authority's clock jumped by 6.5 s. It measured two inputs before the match's clock had slipped, and reported them as 6.5 s late. The client had just dropped its samples, so it believed those, gave ticks that far ahead, and then had none for 5.5 s.

The clock now ignores a lead by which the match would be over 64 ticks past the head of the very frame that brought it, since a match's clock slips at 52. Mending the authority would have helped released clients too, but a lead is wrong after any later slip, which it cannot foresee.
The test is `Clock.BelievesNoLead...`.
