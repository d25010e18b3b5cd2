# F435: an epoch that never served

**Problem.** `launch-relay.toml` on sockets, overloaded, reported eight violations. The one that was read said that an input had reached the authority of epoch 3 inside its window, and lost its tick.
A third of that load on 12 busy cores gave one such in three runs, and its record was kept.

| Ms after the tick was due in epoch 1 | |
|---|---|
| -80 | Epoch 1's authority is dead |
| 56 | The tick is due by epoch 3's clock |
| 197 | The lab has delivered the input, 141 ms late by that clock |
| 241 | The player hears that it was too late. The next input, of the same datagram, is applied |

I first suspected a late stamp ([F343](F343-a-shard-starves-its-receiver.md)), then frames so late that the checker misjudged the clock, and then a slip. But the next input's verdict shows a timely stamp, and
frames and later verdicts agree on the 56 ms.

**Cause.** A successor's clock is that late when its last records came with a vote, since those carry no time. Over the three runs, 2,512 direct successors had clocks 8 to 35 ms late (median 14), and 38 that
came after a skipped epoch 16 to 69 (median 50). So epoch 2 was elected, closed the tick on time, and was replaced before it served. That was inferred.
Promise 2 excepts a tick that the inherited log has sealed, and the checker took that log to have ended with epoch 1. The input was 47 ms past its true window.

| Option | Judgement |
|---|---|
| Let the log end at the takeover, if an epoch was skipped | Sound, but it would excuse inputs that were in time by any clock |
| Judge by the last serving authority's clock alone, if an epoch was skipped | Built, and taken out on review. A failed election skips an epoch too, and seals nothing, so it could excuse a real violation |
| **Go by that epoch's own authority** | Built |

**A wrong guess.** I had written that such an epoch is in no feed. It has no `took_over`, but it does report `stepped_down`, with its epoch. The kept run's logs show four matches stepping down in epoch 2.

**Fix.** The lab lists each authority that stepped down unserved as a succession of its own. A tick is then excused only if its window ended before that authority stepped down, and the lab had not handed it the input by then.
A skipped epoch with no such report excuses nothing. If that relay's socket overflowed, or a fault struck it, what it was handed is not known, and only the time counts.

**Not shown.** The kept run's history lacks the feed, and its logs name only the first of the four matches. So that one conviction cannot be judged again.
