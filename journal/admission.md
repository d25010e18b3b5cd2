# Admitting only what survives a failure

**Problem.** Four relays with a core each were asked for more than fits, unevenly, and the busiest was killed. Release 0.2.1 admitted
40 to 46 matches a core of Crates, a Box2D game, and held 15. For Skyline Brawl it admitted 120 and held 50. With Crates the gaps
were 7 to 10 s, which broke a promise. Reading the code gave five causes:

- A cold relay guessed 500 matches a thread for any game, and a burst was in before the guess was corrected.
- All games shared one cost, and a standby always counted as 0.3 of it.
- The reserve forgot the dead relay's standby seats.
- A relay asked only whether *it* could take its neighbours' matches, never whether anybody could take *its own*.
- Heirs were drawn by a relay's spare after its worst failure, which is zero for all of them in a full mesh.

## The rule

Summed over the survivors, "load plus what site `f` leaves me is under the limit" says only that all the work fits on the survivors. So
uneven loads lose nothing, provided that each site's matches go to heirs in proportion to what those would have left *after that
site*. Relays therefore publish their free time and their four largest reserves by site, and heirs are drawn on that. With the kill of
a relay that led 62 of 188 matches, the survivors led 63, 61 and 64; with 138 of 468, they led 156, 152 and 160.

Under 50% busy a relay still takes its own players' matches, since the service level wants them at their best site. In 0.2.1 that
simply ignored the reserve. Now it borrows from the neighbours' room, and heirs are changed until nobody is overbooked.

## Bursts

| Option | Why not, or why |
|---|---|
| Guess dear, and refuse | Refuses a tournament of 2,000 cheap matches that fits |
| Guess cheap, and shed afterwards | A full mesh has nowhere to shed to. This was the fault |
| Time the game when it is loaded | Knows neither the players' rewinds nor the kernel's share |
| **Guess dear, and make requests wait** | Each wave takes half of the room that is left. A refusal needs a measured cost, or 5 s |

Only the last was built. Its price is the wait, which a backend sees only on a cold game or near the limit.

## What made frames late

I expected the limit to be the only dial. At 80% the quiet machine kept 81% of Crates' frames on time and 97% of Brawl's, with thousands
of late ticks seconds after the kill. At 70% and at 60%, ticks were on time before the kill and from 4 s after it, and the run still missed:

| Limit | Crates: a core, on time | Skyline Brawl |
|---|---|---|
| 80% | 55.9, 81.3% | 117.0, 97.4% |
| 70% | 47.0, 98.7% | 102.0, 99.7% |
| 70%, with the scheduler as it was | 46.8, 98.3% | 102.5, 99.3% |
| 60% | 42.5, 98.8% | 91.0, 99.8% |
| 50% | 33.8, 99.8% | 71.8, 99.9% |

These are single runs, two at a time on a 32-core EPYC virtual machine that ran nothing else. So a lower limit bought almost nothing: the
late frames came in the first seconds after the kill.

The scheduler had two faults of its own. A match that rewinds queued behind standbys' replays even when it could have been on time. And
every relay filled the same few beats first, so that an heir had two relays' matches on them. The third row shows both together; the gain
is within the noise of one run, but late ticks in Crates' steady state went from 64 to 6 in the two samples.

So I had busy relays replace lost seats in turn, over 5.5 s (035e291). Within minutes the audit lost a match to it: a second seat died 5.1 s
after the first, which had not been replaced. That trades matches for frames, and was taken out.

An heir also kept its matches' beats as they came, and in some runs one survivor of three was 1 to 2% late while the others were not. An inherited match
may now move up to three beats later, to the least loaded.

With the limit at 72%, single runs again, on a day when the same machine gave only 137 to 169 matches of Brawl a busy core:

| Asked | Crates: a core, on time | Skyline Brawl |
|---|---|---|
| Half of what fits | 21.5, 99.98%, held | 53.8, 99.99%, held |
| Twice | 42.7, 98.6% | 87.4, 99.6% |
| Twice, replacing seats in turn | 43.0, 99.6% | 89.9, 97.8% |
| Twice, with a limit of 66% | 39.5, 99.2% | 84.7, 99.5% |
| Four times | 43.2, 96.1% | 89.0, 98.6% |

No run had a violation or an unprovoked takeover, and the gap was at most 286 ms at p99. Every miss was frames on time alone. The survivors were
even, within three matches in most runs. For Crates, the two half seconds after the takeovers had 2,617 late ticks with seats replaced at once, and 28
with seats replaced in turn. So regrouping is the largest cause, and it is still there: snapshots are packed inside the authority's tick. Making them,
and the new standbys' handshakes, in spare time should get that gain without the wait. It was built later, and was the smaller part of the cure: see [a full house](full-house.md).

## A site as large as its neighbours

`burst.toml` asks for 2,200 matches on 24 threads, of which one site has 12. They fit, but not on the other 12 at 72%. So the scenario cannot both be
admitted and hold through that site's loss. And the service level wants matches at their best site while it is under 50% busy. For a site of several
relays, where those two conflict, the cover may be booked to 98%: the loss of one relay then holds, and the loss of the site costs frames. In the
mock mesh the strict rule stops such a mesh at 262 matches by calculation, and this one at over 310.

The scenario itself still misses on a slow machine. At 138 matches a busy core, 2,200 matches need 16 cores, which the other 12 threads could not
play at all. The mesh took 1,480 and refused 720, with 99.7% of frames on time. It takes about 190 matches a busy core for all to be admitted.

## Smaller lessons

- An over-asked mesh ratchets. On a noisy host Brawl crept from 124 to 141 matches a core in ten seconds, a few at each dip in the
  measured cost. A cost now falls slowly from its peak, by at most a fifth.
- A link is budgeted in the core's units: more matches are taken to use both in the same proportion as the present ones. The link's share
  was at first smoothed and the matches were not, so a fast ramp overfilled links to 107% in the mock mesh.
- A test of stalling machines moved no match with a limit of 10 ms on the added lag. It is 15.
