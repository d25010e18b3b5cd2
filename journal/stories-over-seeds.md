# Stories that do not hang on their seed

**Problem.** One more byte on the wire redraws a story's dice. On `SEED_SHIFT` 1 to 16, 92 of 0.7.0's 800 stories failed somewhere, about 15 a shift. So any change of traffic broke stories that had nothing to do with it, and real bugs hid among them.

## The design

A figure that is no promise gets the mark `MISSES_AT_MOST(n)`. The story is told on one seed after another, and the figure must hold on three before it has missed on more than `n`, which comes from 0.7.0's rate. An unmarked expectation bounds its worst.
A known bug that only some seeds show is sought on up to 48. Twenty or so stories failed only because their set-up asked a dead relay to create the match, and now name a live one (`MatchPlan::via`).

About 50 stories were converted. They still failed about 1.5 times a shift on shifts 17 to 25, since 16 samples say little about a tail, and were bounded again.

## What the other failures were

These looked like real bugs on 0.7.0, and each was traced.

| Story | Cause | What was done |
|---|---|---|
| `Support.OutlastsAStall…` (9 of 16), `TimelyInputs.F750…` (4) | **F1522.** After a stall of every machine for over 600 ms, the standbys woke to an overdue commit, which only they could have made. Their own stall excused the authority's silence, but not that. | Mended: once for each commit, it gets 250 ms and two round trips from their waking. The story now has 20 cases where it had 4. |
| Both `Heirless` (5 seeds of 100) | **F1521.** The heir's committed state was right, and it got only its uncommitted tail wrong. So its recruits seemed fit for 15 ms, and the first took the seat of the paused relay that had the only right state. The match ended as nondeterministic though that relay came back in time. | Mended: it waits for both recruits, and keeps five seats. `Heirless.F1521…` failed on 7 shifts of 8 without that. By the code, with `seats = 5` such a recruit can still take the silent seat. |
| `APairOfSeats.F923…` (1) | **F1520**, a false conviction. The authority died with both seats of the new pair holding it, and the other seat dismissed the leaver, whose vote could elect nobody. The watchdog knew of commits only from the authority. | It now overhears the acknowledgement. `APairOfSeats.F1520…` failed on 5 shifts of 6 without that. |
| `APairOfSeats.F201IsMade…`, `…OutlivesTheCrashOfItsAuthority…`, `Unfit.ASeatThatWins…` | One announced crash in twenty has its watcher held up for up to 2 s. These stories rest on a prompt notice. The first was traced to its end, and lost the match as the manual says. | `crash_with_notice` |
| `LastInputs.AreRefusedThough…` (1) | The player also missed the final frame. It was told, but after 5 s: 3 s until the standbys go, and 2 s of waiting for that frame. | Two stories, with the frame and without |
| `DarkEnd.F1000…` (1) | The outage was 10 s, and the silence 115 ms more, since the client then sends five datagrams a second. The relay waits 10 s. | The outage is 9.8 s. |
| `AHandoff.ToABetterSite…` (2) | The better site was not in the match's cell, which a match never leaves. Measured distances decide between two sites that are equally far. | It takes the first seed on which the site is in the cell. |
| `JoinedSeats.LeaveWithinSeconds…` (2) | A recruit's authority died just after sending its snapshot. It may be in a seating, so it holds its drain up until it has made sure. | Marked, and 20 s at worst |
| `MemoryLimit.AMeshThatABurst…` (2) | One match still lacked a seat after 38 s. Probably both relays that could take it were full, as in F283, but with equal memory. | **Not mended.** Marked, and two matches at worst |
| `StuckSpectators.OneStarts…` (1) | **F1523.** 280 ms from the seats, a state of 2 MiB takes 14 to 21 s to fetch. | **Not mended.** Marked, and 26 s at worst |

**Wrong guesses.** The spectator's relay takes 200 ms of silence for loss, which is less than that round trip. [Waiting a round trip more](tried/spectator-fetch-waits-a-round-trip.patch) still missed on 1 shift of 11. The next suspect is that the seat drops whatever part of a fetch its trunk's window does not admit.
Letting the mesh measure for 40 s first did not bring the better site into the cell. Three sweeps missed F1521 before one paused the other standby, since standbys step in batches of 16 records, each in its own phase.

## Luck or a regression

`EVERY_MISS=1` tells a story once and fails it for any miss, so that rates can be compared.

| Story | Misses on 0.7.0 | Now |
|---|---|---|
| `Allowance.SoDoesOneThatFindsItByItsDrops` | 6 of 57 | 5 of 57 |
| `PlayersLine.IsSentLessInABlackout…` | 67 of 210 | 71 of 210 |
| The same, by its frames alone | 28 of 210 | 43 of 210 |

The first 70 seeds gave 4 against 15 by frames, which looked like a regression. But it stayed at 15 with unlinked inputs switched off, and 140 fresh seeds gave 24 against 28. It is not proved either way.

## The review

Somebody who had not written the conversion read it.

**No mark excuses a promise.** The auditor and the watchdog judge every seed. The marked waits of a second are all under starvation, bursts or faults of every link, which promise 5 leaves out.
`KNOWN_BUG_ON_SOME_SEED` did swallow a broken promise if the story was built inside it, and no longer does. That rests on the text of the story's last expectation, which a test guards.

**Tightened.** Five marks had no worst, and have one: moves when every link loses a third, epochs beside a slow game, the share of trunks that queue, frames after a blackout, and the ticks that a stall is owned up to. The last is again demanded on every seed, unless the authority has handed off.

**It is not as strict as before in every way.** It tries three seeds or more for one, so unmarked expectations are stricter. A figure that always fails is caught as before. But one that has only become likelier to miss passes more often than a single seed would:

| The figure holds on | One seed passes | `n` = 2 | 5 | 8 | 14 |
|---|---|---|---|---|---|
| 70% of seeds | 70% | 84% | 99% | 100% | 100% |
| 30% | 30% | 16% | 45% | 69% | 92% |
| 10% | 10% | 1% | 4% | 9% | 24% |

- Marks of what is only true or false have no worst: the limits that `Allowance` forgets or mistakes, `downlink_limited`, and a storm's saved results.
- Some worsts are wide, since 0.7.0 is: 30 ticks kept of 115 in `FarEntry`, 20 frames of 59 in `WholeWorld`, and 85 frames of 118 in `Allowance`.
- `Links.FramesDoNotFallAgainInTenOtherRuns` allowed one named miss. It now allows any three, and one mean between 35 and 43 frames, which 0.7.0 has too.
