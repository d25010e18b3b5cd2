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

**Restored.** All three got every assertion of 0.4.0 again, on their own seeds, and none is marked. The two sweeps stand beside them as tests of their own. Of ten other seeds,
one may be slow to recover, which is as many as are. The sweeps take some 20 s each, so builds with a sanitizer skip them, and run only the stories.

That mended nothing, and two of the next three changes of traffic turned a story red. So the misses were traced, review by review.

| What missed | Cause | Fix | Misses before | After |
|---|---|---|---|---|
| A probe cost frames | A probe overshot a link by 40% before it heard of a queue. The queue made frames' bases older, and so frames half as large again, which kept the link full for a second. | A probe rises a third as fast near a known limit, and once any delay shows. | 3 of 24 | 0 of 64 |
| Too low a limit was found | Bursts of frames ended probes early, and each lowered the limit by up to a tenth. A lower limit meant less room, and with little room a probe bore no queue at all. | It always bears the queue that stood before it, which is safe now that it is slower. A short queue lowers the limit by 2% at most. | 3 of 24 under 85% | 0 of 64 under 90% |
| A limit lingered | It was reported until the probe ended, 0.7 s after that had passed it. If the use had leapt meanwhile, a second probe was needed. | It goes as soon as the probe is well past it. | 1 of 48, and 7 within 0.2 s of the bound | 0 of 96, and 1 that near |
| Frames came back slowly | A trunk's rate grew back by 40 KB/s each second, however many players' frames it carried. The slow matches were all behind entry relays. | Six times that. | 5 of 48 | 1 of 48 |

The bound that had fallen from 90% to 85% is 90% again, and the sweep of probes allows no miss.

**What failed.** Never lowering the limit for a short queue ratcheted it to 103% of the link. Slowing every probe near any limit made a lifted limit linger in 8 runs of 48. Faster growth of the link's limit did nothing for recovery.
Faster growth of players' rates did help, but twice the growth by share made a shared queue unfair, and twice the even growth queued 167 ms on a thin path, so both were undone.

**Closed.** That last run in fifty no longer shows: seeds 1 to 100 all recovered in time, after other fixes. So the sweep allows no miss.
The tests of the reserve keep their 77%, and the seeds that miss it are now a bug of the product, [F150](F150-survivor-too-busy.md). The storm's bound of 1.5 was never lower in any commit: 1.3 was a first guess, and it measures 1.34.
