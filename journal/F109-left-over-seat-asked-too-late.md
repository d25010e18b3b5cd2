# F109: a left-over seat asked the homes only once they had gone

**Found by** the independent test of the core, by reading the fix of [F88](F88-left-over-seat-held-a-drain.md).

**How it showed.** A relay was cut off as its matches ended. When all relays were stopped half a minute later, it never exited.

**Cause.** A seat that had missed the end asked the homes only in a drain, and they had exited first.

**Fix.** Any seat that has heard nothing for 5 s asks: each second at first, and every five from 30 s on. It goes if the match is saved, or plays on without it.

**Still so.** A relay that stays cut off until all the others have stopped cannot know, and waits.

**Tests.** `ALeftOverSeat.OfASavedMatchGoesWithoutADrainWhileTheHomesCanStillSaySo`. Two older stories began their drain 2 s after the cut had healed, and required the seat to be there still, which is
now the bug. They begin it just before the cut heals, with the same 5 s to finish.
