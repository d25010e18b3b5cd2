# The last check of 0.6.0: the outside scripts

Each outside script shows one earlier bug on the real programs. A model ran them all on commit 7eedc136, on 20 cores that a sweep of lower priority shared.
Of the code under test it had written only the mend of F512, which none of them reaches. Every run on that commit is here.

| Scripts | Cores each | Outcome |
|---|---|---|
| 14 on lost data and wrong answers, three times | 4 | 42 of 42 hold |
| 11 on games and their isolation | 4 | All hold |
| The other 135 | 2 to 4 | 130 hold, **K32 shows, and four cannot set up** |
| Copies of those four | 2 | All hold |
| K34's other variants: a held lock, a stray write, a plain crash | 3 | All hold |
| Narrow links; trunks' fan-out | 10 | Both hold |
| An allowance of packets | 10, 20, 12 | **No set-up twice**, and then it held, with no stall |

K32 is known: 4 of 40 results waited for a fourth site. The allowance's script refuses cores that are over 75% busy, before any fault. Other work had them at 82 and 89%,
and in the first try, beside another mesh, only 1,590 of about 1,950 matches were live. For the third the cores were cleared.

One more script only measures. Six relays took two bursts of 2,000 creations with 0 and 142 refused, and created and ended 649 matches a second.

## `world.toml`

Twelve runs with measured round trips had **no violation**, in about 10.6 million inputs each. Every match was saved, and the longest gap at a takeover was 696 ms.

**All twelve missed the service level,** with 96.3 to 99.85% of frames on time, and two had 26 and 8 unprovoked takeovers. The scenario needs 32 cores, and each time the lab said that it had
itself fallen behind. Two runs of 0.5.0 on the same cores missed too, with 98.9 and 99.7%, and no unprovoked takeover. So these runs show only that the promises held.

## The four copies

The originals hold on 0.5.0. Each copy changes only the set-up, and judges as before.

| The script | What is in its way | The copy |
|---|---|---|
| Every old relay stops before the new ones start | Their drains now wait a minute, and exit with 1 (F239) | Waits 100 s, not 30 |
| A stale home starts alone | It is no longer ready before it has heard a peer (F243) | Waits for its status |
| A backup is restored after the retention grew | The reload needs `expired_through` (F12) | Adds the line that the refusal prints |
| A restart interrupts a salvage | It rots a page that names the game, and the feed's pages now do. The scrub reads only results. | Rots a page of results |

## What earlier passes found

| Finding | Outcome |
|---|---|
| A set-up that ends each match at once took six times as long. Such matches are never timed, so their game keeps the price of an unknown one: one thread took 19 a second, with refusals, where 0.5.0 took 250. | F661, open. Counting only live matches as unproven would also forget orders that a busy thread has yet to report, in a cold burst. |
| Takeovers with 32 players, the largest inputs, 128 Hz and lossy trunks of 144 ms failed their script in one of five runs, with waits of 1,002 and 1,005 ms. | Open, and not traced. In all five, 4 of 49 takeovers took over a second, and 16 over 880 ms. With 0.5.0, one of 19 did either. |
| In a new script, the day's first mend of F355 lost 6 of 8 matches of a game that keeps the rules, once its children were killed. | F660, mended |
| After that mend, 3 or 4 of 8 matches of a diverging game stood still with no result. | F662, mended. All 40 matches of five more runs had results. |
