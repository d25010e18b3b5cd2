# F170: a withdrawn order hid a correction from its player

**Found by** the audit's `correction-is-told`, once, in seed 120007 on overloaded cores.

**How it showed.** A game crashed at tick 162. The next frame told two players that ticks from 154 had been simulated again, and told a third only of 161.

**Cause.** The backend had just reissued the third's ticket, which started its stream of frames afresh, for the client to come. The fault withdrew that order, so the old client went on. Its next frame had the next number, so it believed a count of corrections that began from nothing.

**Fix.** An order keeps what the client has yet to be told, and only a new client's join forgets it. Each frame's corrections are noted for every player at once, before any reason to pass one over.

**A wrong guess.** I first blamed the `break` after a view that crashes, which also skipped the later players' corrections. It was not the cause here, and is gone with the same change.

**Test.** `WithdrawnOrders.HideNoCorrectionFromThePlayerWhoStays`, in which the player was told 239 for 232.
