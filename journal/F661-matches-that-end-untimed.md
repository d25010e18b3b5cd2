# F661: matches that ended at once held new ones back

**Found by** the last check of 0.6.0, whose set-up ends each match as soon as it is made. It took six times as long as with 0.5.0.

**Cause.** A match is timed only if it lives through a whole report, and 0.6.0 rightly stopped timing those that linger after their end. So such a game kept the price of an unknown one, a tenth of a thread.
And each match stayed in the books at that price for about a second, though it was gone.

## Fix

- A match leaves the books when it is saved or stillborn. It goes by its id, so an order that a busy thread has yet to report stays.
- A match that ends untimed gives what its first turns took. That prices a game which nobody has measured, and never above an unknown game. Those turns include the birth, so the price is too high rather than too low.

Creations a second, on real relays of one thread. Each is one run of 4 s on a busy machine. A match with a `pin` skips admission, so the last column is what the callers can ask for.

| Relays | Callers | Before | The first | Both | Pinned |
|---|---|---|---|---|---|
| 1 | 1 | 8 | 20 | 20 | 20 |
| 3 | 1 | 5 | 13 | 13 | 13 |
| 1 | 16 | 9 | 50 | 140 | 273 |
| 3 | 16 | 13 | 148 | 137 | 202 |
| 1 | 16, who let each match run for 80 ms | 8 | 18 | 115 | 115 |

**What failed.** I first took the turns only of matches that were over when a report first met them. Offers and reports both come every 100 ms, so in a whole run there might be none.

**Tests.** `FalseRefusals.F661...`, which both fail without the fix. `...HoldNoOthersBack` was rewritten, since no fix could pass it: the mock mesh takes 200 ms to seat any match, and it allowed 10. Its matches now end before they are seated, and may take a tenth longer than pinned ones.
