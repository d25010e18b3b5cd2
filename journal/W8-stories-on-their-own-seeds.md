# W8: stories of links that held only on their own seeds

**Found by** the review of weakened checks. It came up again when [K35](K35-recorded-trunk-datagrams.md) added four bytes to a trunk's first datagrams, and two stories failed.
On a full link any change of a datagram's size draws the run again. So both were run on seeds 1 to 24, before and after that change.

| Story | Bound | Runs that miss it in 0.4.0 | After |
|---|---|---|---|
| Frames after every link has come back | No player at 0, a mean over 45, no fall of over 2 | 1 | 1 |
| Probes on a link three quarters full | Over 59.5 frames a second | 2 | 1 |
| The same | Over 85% of the link found | 6 or 7 | 6 |

The product had not changed, and the stories were lotteries. Each now keeps its bounds, and runs on 10 or 13 seeds, of which two may miss. The share found is held by its mean.
A fault that struck three runs in ten would fail 13 seeds four times in five, and the old three seeds two times in three. A rare one is now more likely to pass.

**Still open.** Why one run in twenty is slow to recover is not known, and the other stories that W8 names are as they were.
