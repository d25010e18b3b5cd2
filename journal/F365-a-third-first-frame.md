# A player who has lost two first frames (F365)

**Problem.** A successor sends six players 4 to 7 KB each, into a buffer of 16 KB. In 2% of takeovers one player lost its first two whole frames, and waited up to 627 ms. The story allows 400, and passed by its 20 seeds.

The third frame is [paced](../src/session/paced_frame.h), so it does arrive. Traces showed two reasons why it was late.

- It waited out the back-off that is meant for bursts, 260 ms, and then for the controller's next probe. But a paced frame is no burst, and slows down by itself.
- A piece that fell due outside the lease was left out. At 20 Hz the link hears of the lease once a tick, and a round of 4 KB takes as long. So the same piece was left out of round after round, for 150 ms.

| 1,600 takeovers, each change on top of the last | 400 ms or more | p99 | Longest |
|---|---|---|---|
| Before (480 of them) | 8 or more | 508 | 627 |
| A piece outside the lease takes the next turn | 31 | 509 | 611 |
| No back-off before a paced frame | 7 | 327 | 429 |
| No gap at all before it (a wrong guess: the controller held it) | 7 | 327 | 429 |
| **In place of those two, a first view that will be paced is owed like a small one** | 0 | 326 | 399 |

The median stays at 232 ms. The first change does little for the tail by itself.
