# The seeds and the size of 0.8.0

A model ran 250,000 fresh seeds, and 37 failed. None lost an acknowledged input from the log, a saved result or a recording, or forked a history.
In five a timely input lost its tick, and in one a provisional frame left after a verdict that it lacked. Two are the checker's mistakes, and 29 are stalls.

The seeds ran while the last fixes landed: 50,000 at d094e38d, 145,000 at 026814a4 and 55,000 at a52bed38. None ran at ffd8626f, which changes only how the file `layout` is read.
They had 2.5 million faults, 211,000 takeovers and 290,000 matches, and checked 190 million inputs and 256,000 recordings. In 14,025 matches the faults took a majority of the seats.

## By kind

[0.7.0's counts](last-check-of-0.7.0.md#seeds) are in brackets. Its sweep had no long faults, its auditor did not count an input that came by no link, and fairness was not yet promised.

| | Plain | `--entries` | `--joined` | `--world` | `--long-faults` |
|---|---|---|---|---|---|
| First seed | 810000000 | 811000000 | 812000000 | 813000000 | 814000000 |
| Seeds | 170,000 (50,000) | 25,000 (20,000) | 25,000 (20,000) | 25,000 (20,000) | 5,000 |
| **Failed** | **18** (4) | **10** (8) | **3** (2) | **3** (7) | **3** |
| A timely input lost its tick (F641, F1985) | 5 (2) | | | 0 (2) | |
| A frame left after a verdict that it lacked (F1987) | | 1 (0) | | | |
| Convicted wrongly (F1988) | 2 (0) | 0 (2) | | | |
| Resumed after 1.0 to 1.9 s (K21) | 5 (1) | 2 (2) | 1 (2) | 2 (2) | |
| Waited 6.7 or 11 s, on a very bad line (K21) | 1 (0) | | 1 (0) | 0 (1) | |
| Waited 21 to 36 s, after a failed handoff (F1986) | | | | | 3 |
| Too few frames after the healing (K29) | 2 (0) | 5 (4) | 1 (0) | | |
| Too much traffic then (K29) | 3 (1) | 2 (0) | | 1 (2) | |

Without the long faults, one seed in 7,200 failed, where one in 5,200 did. A timely input lost its tick in one of 49,000, where it was one of 27,500. Counts this small do not show a gain.

## The losses and wrong answers

In all five that lost a tick, the new authority had restarted, and could not read the player's old link.

| Seed | What happened |
|---|---|
| 810051552, 810123086, 810125040 | The inputs reached it before the player had heard of its new seat, so they came only by the forgotten link. This is [what F641 left](F641-inputs-without-a-link.md). |
| 810013270 | The linked copy came 146 ms late, and the unlinked one 5 ms behind it, as in [800014050](F1861-a-ticket-that-a-standby-had-not-heard-of.md). |
| 810035248 (F1985) | It led by a handoff, and the player had been deaf when it was welcomed again. Frames through the former authority ended the client's alarm, so the copies on its second path went linked only. The forwarded ones came too late, and two inputs were refused. |

For F1985 a client could go on sending unlinked copies to an authority that has not answered, alarm or none. I did not try that, since more such copies broke three stories when F641 was mended.

**F1987, `--entries` 811023793.** The authority's clock leapt by 540 ms. Its trunk to one entry relay then sent nothing for 31 ms, which fits the longest rest for a queue, and I take it for one.
A frame that was made in that time left 23 ms later. That was 8 ms after the verdict of another player's late input had left by another trunk, and the frame lacked that input.
No player can tell this from a delay on the trunk, and nothing confirmed differed. But the simulator holds a frame to the time at which it leaves the authority, and I left it that strict.

**F1988, 810136584 and 810160417.** In each a player was cut off for over 1.3 s, a handoff fell in that time, and the successor judged its old inputs.
The relay charges nothing for a stamp from before play resumed. The checker excuses only stamps from 52 ticks before the change, so it charged the older ones, and expected the player to be held back.
This is from the traces and from reading both rules. The checker is not mended.

## The stalls

[F1986](F1986-nobody-waits-for-the-last-authority.md) has a cause, and a mend that came too late. The mend passes 814003319 as well, which was found after it.

In 810022741 a drain handed the match to a relay with 24% loss and 289 ms of jitter. In 812010890 the authority's line was cut to 138 kbit/s.

Two of K29's are far below 0.7.0's worst of 30 frames a second: 811004637 has 6, and 812003422 has 5. In the second, a player who is 200 ms late on purpose, with frames of 3 kB and 2% loss, stays at that rate for 12 s, until the match ends.
It sends inputs and acknowledgements in one burst a second. I did not find out why. The other stalls were not traced.

## Every failing seed

Each is `tidewater-lab sim --seed N`, with its option.

```
810001037: saved and resumed: player 1 of c7 did not play for 1345 ms, though a majority could talk (from 5.5714 s)
810013270: window: player 1's seq 219 arrived 145933 us after tick 225 was due, and was moved (at 4.7058 s)
810014624: saved and resumed: player 1 of c3 did not play for 1393 ms, though a majority could talk (from 2.2900 s)
810022741: progress: player 5 of 8c did not play for 11160 ms, though a majority could talk (from 33.4311 s)
810023839: recovery: 8000 ms after the last fault, 275372 bytes a second are sent, where 150384 were (at 15.4117 s)
810035248: window: player 0's seq 206 arrived 141584 us after tick 310 was due, and was refused (at 5.9680 s)
810051552: window: player 0's seq 61 reached the authority of epoch 2 before its election, and lost tick 76, though the inherited log had closed only 75 (at 3.0467 s)
810059343: saved and resumed: player 0 of b9 did not play for 1854 ms, though a majority could talk (from 3.8327 s)
810123086: window: player 2's seq 6 reached the authority of epoch 3 before its election, and lost tick 28, though the inherited log had closed only 27 (at 2.1882 s)
810125040: window: player 0's seq 39 reached the authority of epoch 3 before its election, and lost tick 59, though the inherited log had closed only 55 (at 2.7567 s)
810127078: recovery: 8000 ms after the last fault, 372434 bytes a second are sent, where 209318 were (at 15.2725 s)
810136584: fairness: in the diaries of e0, player 1 was past its allowance, and had seen head 375 when it sent seq 143 for tick 373 (at 9.3375 s)
810149674: recovery: 8000 ms after the last fault, 262455 bytes a second are sent, where 147887 were (at 22.2471 s)
810155849: recovery: 8000 ms after the last fault, player node 7 gets 46 frames a second, and had 119 (at 15.2991 s)
810157609: saved and resumed: player 1 of 7d did not play for 1168 ms, though a majority could talk (from 3.3781 s)
810159580: saved and resumed: player 0 of c3 did not play for at least 1135 ms, though a majority could talk (from 3.7503 s)
810160417: fairness: in the diaries of 85, player 1 was past its allowance, and had seen head 327 when it sent seq 95 for tick 321 (at 8.1070 s)
810167415: recovery: 8000 ms after the last fault, player node 8 gets 30 frames a second, and had 128 (at 19.4772 s)
--entries 811004637: recovery: 8000 ms after the last fault, player node 7 gets 6 frames a second, and had 36 (at 15.5033 s)
--entries 811005884: recovery: 8000 ms after the last fault, player node 10 gets 44 frames a second, and had 77 (at 15.6555 s)
--entries 811010151: saved and resumed: player 1 of f6 did not play for 1303 ms, though a majority could talk (from 3.7673 s)
--entries 811014685: recovery: 8000 ms after the last fault, player node 5 gets 30 frames a second, and had 112 (at 18.2160 s)
--entries 811018593: recovery: 8000 ms after the last fault, player node 8 gets 20 frames a second, and had 77 (at 18.8026 s)
--entries 811019523: saved and resumed: player 0 of d7 did not play for 1648 ms, though a majority could talk (from 3.5313 s)
--entries 811021175: recovery: 8000 ms after the last fault, player node 8 gets 42 frames a second, and had 77 (at 17.5959 s)
--entries 811022074: recovery: 8000 ms after the last fault, 634938 bytes a second are sent, where 404130 were (at 20.8143 s)
--entries 811022375: recovery: 8000 ms after the last fault, 487442 bytes a second are sent, where 256271 were (at 15.9492 s)
--entries 811023793: once: head 292 of epoch 2 does not have player 1's seq 172 once, at tick 292 (at 2.8730 s)
--joined 812003422: recovery: 8000 ms after the last fault, player node 13 gets 5 frames a second, and had 77 (at 18.9204 s)
--joined 812010890: progress: player 0 of e4 did not play for 6716 ms, though a majority could talk (from 4.2788 s)
--joined 812023357: saved and resumed: player 0 of 81 did not play for 1127 ms, though a majority could talk (from 5.3529 s)
--world 813004370: saved and resumed: player 1 of 62 did not play for 1481 ms, though a majority could talk (from 6.0276 s)
--world 813012701: saved and resumed: player 3 of f0 did not play for 1348 ms, though a majority could talk (from 9.8169 s)
--world 813020446: recovery: 8000 ms after the last fault, 698214 bytes a second are sent, where 310011 were (at 20.0728 s)
--long-faults 814000149: progress: player 0 of 82 did not play for 36338 ms, though a majority could talk (from 9.0838 s)
--long-faults 814000754: progress: player 0 of 23 did not play for 20628 ms, though a majority could talk (from 5.7518 s)
--long-faults 814003319: progress: player 0 of 51 did not play for 27696 ms, though a majority could talk (from 6.6974 s)
```

## The code

Both counts grew: the lines by 8.4%, and the named durations by 7.9%. These commands give 0.7.0's known figures at 93cdc66c, and the new ones are of ffd8626f.

```sh
git ls-files 'src/*.h' 'src/*.cpp' 'src/*.c' | xargs cat | wc -l
git grep -E 'constexpr (Duration|Micros|std::chrono::\w+) k' -- src | wc -l
```

| Folder | Lines in 0.7.0 | Now | Change | Durations in 0.7.0 | Now | Mostly for |
|---|---|---|---|---|---|---|
| `control` | 16,983 | 18,164 | +1,181 | 124 | 135 | Judging a slow machine (`vitals`, `self_check`), the agreed format, departures, gaps in the feed |
| `shard` | 10,047 | 11,140 | +1,093 | 93 | 106 | Unlinked inputs, convoys, the rules for handoffs, the scheduler |
| `trunk` | 2,035 | 2,754 | +719 | 49 | 56 | Aliases, deadlines and rests, and the one kind of blob, which took code from `group` and `spectate` |
| `session` | 4,433 | 5,108 | +675 | 61 | 64 | Rows, and measuring who lagged |
| `match` | 4,677 | 5,321 | +644 | 7 | 7 | The allowance of lateness, lag figures, orders |
| `api` | 4,608 | 5,075 | +467 | 7 | 7 | Explaining a match's lag |
| `cli` | 2,550 | 2,975 | +425 | 14 | 14 | `backup`, `restore` and `give-up` |
| `client` | 7,175 | 7,566 | +391 | 106 | 110 | Unlinked inputs, reports for the lag figures |
| `net` | 3,695 | 4,022 | +327 | 6 | 8 | Raw sends |
| `store` | 4,227 | 4,547 | +320 | 1 | 1 | Backups |
| `game` | 5,496 | 5,773 | +277 | 4 | 4 | The plan of `game check`, chained jobs |
| `protocol` | 2,119 | 2,367 | +248 | 13 | 15 | Unlinked inputs, a ticket's build |
| `recording` | 3,463 | 3,679 | +216 | 26 | 26 | `sheaves` |
| `relay` | 3,372 | 3,583 | +211 | 21 | 23 | Guards of a start, site ids |
| `spec` | 457 | 654 | +197 | 0 | 0 | Lag figures, formats |
| `mesh` | 3,156 | 3,090 | -66 | 5 | 5 | Guessing at renamed sites is gone (293 lines) |
| The other 11 | 15,153 | 15,652 | +499 | 108 | 115 | |
| **All** | **93,646** | **101,470** | **+7,824** | **645** | **696** | |

Most of the lines are features that 0.7.0 lacked, and so replaced nothing. The round before added about 11,600 lines and 80 durations.

About 63 durations are new and 13 are gone, a few of them by a move or a new name. Eleven judge a slow machine, nine are the trunks' and blobs', six the scheduler's, and five time what entry relays send on.
So the mechanisms of this round brought timers of their own, and removed few.

I searched for names that are declared and never used, and for members that are only written. That found four, which are deleted: `kTrafficClasses`, `is_warm`, `paces_frames` and `PathCensus::worsening`. All four were in 0.7.0 already.
The search goes by names, so it misses a dead function that shares its name with a live one, and a rule that still runs but no longer matters. The 450 lines for old clients' events [have to stay](events-for-older-clients.md).
