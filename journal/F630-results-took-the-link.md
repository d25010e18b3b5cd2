# F630: results took the link when many matches ended at once

**Found by** a fleet that ended 72,000 matches together. It had no test.

**How it shows.** Four simulated relays play 48 matches on lines of 1.5 times their traffic, with 200 ms of buffer. Forty end at once, with outcomes of 4 KiB.

**Cause.** The control plane sent every result to all its homes at once, and again after 150 ms, whatever the link carried. The log and the last frames queued behind that.

**Fix.** `SavePace` lets results leave at a tenth of the link. That doubles every 200 ms while results wait, and is quartered while the link queues. Whatever has been due for longest goes first.

| Eight seeds | Longest wait for a confirmed tick | Takeovers | The last player is told of the save |
|---|---|---|---|
| Before | 2.2 to 4.1 s | 3 to 13 | 2.3 to 5.5 s |
| **Paced** | 0.6 to 0.9 s | 0 | 2.3 to 3.7 s |

Without the quartering, four seeds waited 0.7 to 1.1 s, and 1.1 to 1.3 s with 50 ms of buffer.

**Cost.** With 50 ms of buffer, the last player is told of the save after 2.5 to 3.1 s, where it took 1.5 to 2.6. A result can wait 200 ms behind a large one, or four times that on a link that queues.

**Left (F621).** The outcomes' own records are not paced, since the last tick waits for them. If all 48 end, with outcomes of 857 bytes, the longest wait is 220 to 412 ms. The fleet was not run again.

**Tests.** `Bursts.F630...`, whose scenario is the first row with the pace switched off. `Bursts.F621...` is expected to fail.
