# Tests that fail now and then

## Stories

`SEED_SHIFT=n` adds to every story's seed. These are the shifts that failed, counted from 0, at bb56a12a. Any change of traffic draws them again, so only the rates last.

| Story | Failed | Shifts | After F900 to F903 |
|---|---|---|---|
| `SlowGames.LeaveOtherSpectatorsTime...` | 26 of 100 | 3, 9, 11, 12, 24, 26, 29, 40, 42, 45 and more | 10 of 48 |
| `SlowGames.AreTakenOverInPieces` | 24 of 100 | 2, 10, 15, 16, 26, 27, 28, 33, 34, 43 and more | 0 of 48 |
| `BadLines.FullMatchesTakeTurns...` | 10 of 48 | 0, 2, 7, 17, 18, 23, 25, 28, 29, 38 | 0 of 48 |
| `Collapse.NorWhereTheExcessIsDropped` | 4 of 32 | 15, 17, 22, 27 | Not run |
| `LargeViews.ReachPlayersWhoLoseAFifth...` | 4 of 36 | 0, 3, 8, 34 | 1 of 100 |
| `SlowGames.RewindInPieces` | 11 of 100 | 3, 12, 41, 42, 43, 44, 56, 68, 70, 82, 98 | 9 of 48 |
| `SlowGames.MakeTheirSpectatorsViews...` | 11 of 100 | 9, 22, 31, 42, 46, 50, 67, 71, 82, 84, 89 | 5 of 48 |
| `Links.NoMatchStalls...` | 6 of 60 | 9, 42, 44, 50, 52, 56 | Not run |
| `LastInputs.AreRefusedThough...` | 5 of 100 | 6, 22, 29, 43, 51 | Not run |
| `Allowance.SoDoesOneThatFindsItByItsDrops` | 3 of 64 | 21, 45, 47 | Not run |
| `SlowGames.MakeTheirViewsInPieces` | 2 of 100 | 68, 71 | 0 of 48 |
| `LongWait.WhenTheFirstHeirIsBehindALongQueue` | 0 of 100 | | 0 of 100 times for the crash, from 1 to 3 s |
| `PlayersLine.ThatSwallowsLarge...`, the other `SlowGames` | 0 of 100 | | |
| `Links.ProbesCostNoFramesOnALink...` | 0 of 60 | | |
| `Links.FramesDoNotFallAgainASecond...` | 0 of 8, with three seeds each | | |

Nothing was done for `LongWait`, so [its 18 failures](F189-closed-shard-port.md) may lie at other times.

**F904, open: a slow game disturbs its neighbours more than those stories allow.** During a rewind a neighbour waits 100 ms, not 80: its frame was passed over for two of the slow match's turns.
Beside slow views, a spectator gets 14 scenes a second, not 15, and a neighbour may be handed off. No fix was tried.

In the one `LastInputs` run that was traced, the player lacked the final state. The relays wait 2 s for the authority's last frames and the client waits 2 s more, so it was closed 5 s after the crash. The story allows 3.

## Tests in real time

All three ran side by side on four cores. The crowded runs also had six busy loops or compilers.

| Test | Failed | Crowded |
|---|---|---|
| The frozen tab | 0 of 7 | 0 of 8 |
| `Recordings.OfFortyFive...` at bb56a12a | 6 of 6 | |
| The same, once it sweeps before it kills a relay | 0 of 1 | 0 of 8 |
| The audit at bb56a12a | 3 of 3 | |
| The audit at 3e8e865e, with F900's fix | 0 of 1 | 3 of 3 |

The recording's test waited for a sweep to end while a home was down. That had passed only because the gauge was falsely 0 (F772).

The first of the audit's failures was for orders that were refused and yet applied, which bc52c8b0 addresses. Its crowded failures were not traced at the time, and none is a `no_room`.

- **F905.** In each, a player waited 1.5 to 2.1 s around the pause and crash of a relay that led a diverging game. So did one in the only crowded run of 0.6.0.
- **F906.** In two, an input was refused as out of order though the last accepted stamp was the tick before. Two of the three runs at bb56a12a had that too.

Neither was the judge's mistake: see [F905](F905-hung-game-convicted-slowly.md), which has nothing to do with divergence, and [F906](F906-out-of-order-with-no-grounds.md).

## What F762's questions shifted

Relays now ask silent peers whether they are still listed, which drew three tests again.

- `Allowance.SoDoesOneThatFindsItByItsDrops` got 117.97 frames a second where 118 are needed, and `Collapse.NorWhereTheExcessIsDropped` 1,014 drops where 898 are allowed. Both already failed on other seeds (F907).
  The questions' own datagrams may add to that: it was not traced. Their limits and seeds are unchanged, and those two checks are expected to fail. So is seed 2 of F830's story.
- `Guests.F422ASitesDeath...` demanded a refusal in the outage's last 2 s, to show that the region was full. A request may wait 5 s, so refusals come in waves: 55, 9 and 0, where there had been 55, 8 and 18.
  It now counts the last 4 s. The region was as full as before, with 130 matches of 168.
