# W8: stories of links that held only on their own seeds

**Found by** the review of weakened checks. It came up again when [K35](K35-recorded-trunk-datagrams.md) added four bytes to a trunk's first datagrams, and two stories failed.
On a full link any change of a datagram's size draws the run again. So both were run on seeds 1 to 24, before and after that change.

| Story | Bound | Runs that miss it in 0.4.0 | After |
|---|---|---|---|
| Frames after every link has come back | No player at 0, a mean over 45, no fall of over 2 | 1 | 1 |
| Probes on a link three quarters full | Over 59.5 frames a second | 2 | 1 |
| The same | Over 85% of the link found | 6 or 7 | 6 |

The product had not changed, and the stories were lotteries.

**A wrong answer.** Each was first replaced by a sweep of 10 or 13 seeds, of which two might miss by any amount. A third story, of a limit that must go soon after its cause,
was marked as a known bug for all its three shares when one failed. A review found all of that weaker than 0.4.0: what the stories asserted was right, and the misses are the product's.

**Now.** All three have every assertion of 0.4.0 again, on their own seeds, and none is marked. The two sweeps stand beside them as tests of their own. Of ten other seeds,
one may be slow to recover, which is as many as are. The sweeps take some 20 s each, so builds with a sanitizer skip them, and run only the stories.

**Still open.** Nothing was mended: the restored stories pass because later changes of traffic drew their runs again, and the next such change may draw a miss.
Why one run in ten or twenty is slow to recover is not known (the sweep missed on seeds 4 and 9, and a few commits later on seed 6 alone). Nor is it known why a limit once lingered.
It did not in 48 further runs, of 16 seeds at each share. The other stories that W8 names are as they were.
