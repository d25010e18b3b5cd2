# Limits that were not there, and probes that did harm

[full-links.md](full-links.md) says how a relay finds its link's limit. The audit then found meshes refusing matches for limits on links
that nobody had narrowed. This says why, and what else turned up once every review of the link was written down. Live figures are single runs
on a shared machine.

## A stall is not a limit

On cores of its own, the audit's seed 90001 refused nothing, so its failures need a crowded machine. But that run showed the mechanism. One round
trip that was 42 ms late took a relay which had proven 2,619 kB a second to a limit of 376. Frames then grow back to the demand and no further, so
such a link counts as 95% full until a probe says otherwise. A probe waited 2 s after any takeover, and might try only a fifth more.

| Option | Outcome |
|---|---|
| Do not tell one slow round trip twice, when a trunk has no newer one | Built, and not committed. Quiet trunks then showed 18, 2 and 36 ms for a queue that only grew, which delays every true finding |
| Forget a limit once frames fit under it | Not built. An heir whose matches go home would forget a true limit, and flood its link with snapshots |
| **Give frames up at once, but tell admission only of a limit that is met twice** | A finding is in doubt until the link has been full in eight reviews, or a second probe stops at the same rate. Otherwise it is dropped after 1.5 s |

A limit is also tried half a second after a takeover, and by four times after any full spell. In 60 simulated runs, with a link cut to 35–95% and a
takeover just as it came back, the limit was gone within 1.7 s in 59, and after 2.07 s in one. A delay that lasts over 200 ms still passes for a limit, for that long.

**The second probe uncovered a hole.** A relay's use was frozen while it probed, so a match whose players had joined meanwhile counted nowhere. Asked for four times
its links, the mesh admitted 98 matches at 49 frames a second. With the use kept up, it admits 74, 65, 65 and 65 to 67 at 1, 1.5, 2 and 4 times, all at 60 frames.

**A limit can be forgotten too soon.** One that a busy core had set too low was outgrown, the relay passed for one with room, and was sent 17 matches at once. That run
of `narrow-links` moved each match 0.89 times. No match now moves onto such a link until a probe has ended, or for 1.5 s.

## Probes read a busy link too low

Frames leave in bursts, so a link that is half full has 3 to 5 ms of queue already, and probes stopped at 5. That may be part of why real machines admitted 200 matches
of 280. That run has not been repeated. Each cell is the mean limit found as a share of the truth, and frames a second, over eight simulated lines for 20 s.

| The link is this full | Any 5 ms of queue (9b7c02f) | 5 ms more than before (4d3f509) | Half way | **By the room that is left** |
|---|---|---|---|---|
| 51% | 0.86, 60.0 | 0.98, 60.0 | 0.96, 60.0 | 0.98, 60.0 |
| 67% | 0.86, 60.0 | 0.98, 60.0 | 0.94, 60.0 | 0.92, 60.0 |
| 74% | 0.87, 60.0 | 0.98, 58.1 | 0.96, 59.7 | 0.88, 60.0 |
| 80% | 0.97, 56.1 | 1.03, 52.6 | 1.02, 53.5 | 0.98, 55.9 |

The commits name the rule; all four columns were run on one later build. A longer queue drains slowly from a link with little room, and then thins frames. Accuracy matters only
while matches are still admitted. At 74%, single findings lie between 0.78 and 0.99, and one run in 16 had 58.2 frames. So the story of that link holds on its own seed, and not on all.

## Padding kept frames out

The audit saw players behind entry relays wait a second, just after every link had come back. That is when probes come. Padding was charged to each trunk's window and rate, so a trunk that
still had a rate ran up a second's debt and refused every frame. It also came out of the frames' own budget, while the probe held the limit still.

| Every link cut to 30–80% for 4 s, in 18 simulated runs | Runs with a wait of over a second afterwards | Longest |
|---|---|---|
| Before | 4 | 1,503 ms |
| Padding is not charged to trunks | 0 | 680 ms, and in five runs the longest wait came over a second after the return |
| And frames may use the rate that a probe is trying | 0 | 720 ms, and none came so late but one, at 1.1 s |

The audit's `--io xdp --narrow --entries` had failed this way in two runs of three, and then passed three new seeds of three. The way back is still slow: between 1 and 1.5 s after a cut to half,
players get 40 to 60 frames a second, and in a fifth of the runs some player has 22 or fewer a second later. That was not traced. Two seeds of 24 miss the story's 45.

## When all matches end at once

The outcome went to every player three or four times, mostly to clients that had closed, and for half a second it outweighed the frames. It is now repeated only to a player who is still heard.
We never saw the old failure on cores of our own, where the one run before this change passed, so a crowded machine was part of it.

`narrow-links` ran two at a time on five cores each. Seeds 8 to 10 ran on 1c1eb0d, and the others just before it. Of 19 runs on earlier builds, the one above failed.

| Fault | Passed | Frames a second missing | Moves a match | Longest stall |
|---|---|---|---|---|
| Pause | 12 of 12 | 0.4 to 3.4 | 0.43 to 0.64 | 326 ms |
| Dip | 12 of 12 | 0.5 to 2.1 | 0.14 to 0.54 | 861 ms |

The longest gaps of `narrow.toml` were 769, 994 and 916 ms. Over 600 of each was the margin of support that a pause had earned nine seconds before. Since that wears off sooner, they have been 504 and 513.
The rest comes from heirs, which send every player a whole view at once, at three times what their links carry. It still refuses 680 to 974 requests.

## Trunks in `evening.toml`

| Bytes, over a whole run and without padding | Share |
|---|---|
| Appends, 60 bytes each | 57% |
| Their answers, 14 bytes each | 13% |
| Shards' headers, tags and receipts | 13% |
| Control planes | 9% |
| Forwarding | 6% |
| Pulses | 2% |

A shorter seat token would have saved 2%, at 256 times the chance that a restarted relay mistakes a seat. Leaving the run's number out of headers would have saved 3%, and needed a handshake.
Brief forms of the routine append and its answer cost nothing, and took a match from 10,332 bytes a second to 9,825 and 9,676. The second of those runs had 99.88% of its frames on time, where 99.9 is wanted.
