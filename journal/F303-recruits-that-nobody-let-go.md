# F303: recruits that nobody let go held up drains

**Problem.** About one drain of a joined relay in a hundred took 10 s, while others drained or failed. The simulator's seeds had none in 360 drains, since they play one match.
A story with 12 matches, in which six joined relays drain within half a second and one relay dies, had a slow drain in 28 of 300 runs: 2 of 10 s, and 26 of 17 s, which nobody had reported.

Each was a recruit that its group no longer wanted, and that nobody had told. On a relay that stays, such a seat is kept for five minutes.

| Cause | Fix | Slow runs of the first 100 |
|---|---|---|
| It had no snapshot yet when its authority left, and waited 10 s for one. | In a drain it goes after 3 s. With no snapshot it can be in no seating. | 1 |
| Its authority handed off, and the heir knew nothing of it. | An authority dismisses its recruits first. | 2 |
| It was dismissed just as a seating without it was proposed. The proposal came first, and the dismissal then seemed older than its seating. | A seat that is in neither the proposed nor the committed seating goes by the committed one. | 8 |

All 300 now end within 3.1 s. We had guessed that the first cause was the only one.

**Not done.** The dismissal could name the proposed seating instead. But a later epoch can reuse that index for a seating that has the recruit, which would then obey a late dismissal.

**When the authority dies (F325).** A recruit that has its snapshot may be in a seating that has not reached it, so it waited 17 s for the homes' word. Its roll call, after 5 s, now also asks the seats that it knows.
One that has committed a record of a later authority, under a seating without the recruit, proves that no such seating can take effect. If the match is lost, the 17 s stay, as for any seat.

**Test.** `JoinedSeats.LeaveWithinSecondsWhileOthersDrainOrDie` and `Recruit.WhoseSeatingDiedWithItsAuthority...`.
