# Tracing a game's trouble

**Problem.** A studio could not judge a canary, since no counter named a build. `tidewater replay` of a crashed match said `verified` without making the call that crashed. After a divergence
there was only a flag in the result.

## The call that broke the game

The end of a broken match withdraws the failed tick's inputs, and any late input whose rewind broke it. They are still in the log, before their `Withdrawn` entries. So a replay reads the log into a second
ledger that ignores withdrawals, and steps on from the last state that the authority can have had. The result's report could not serve: it is cut at 4 KiB, and omits a late input of an earlier tick.
The recording's format is unchanged.

The failed call is made only with `--fault`. It runs in the tool's own process, where a wild write could otherwise take down the check of a disputed match.

Tools loaded a module as `/proc/self/fd/N`, a name that means another file to a debugger. They now use their process's id. With that, gdb 13 showed the source line and `tick->number` of both a trap and a hang.

## Both states of a divergence

A standby notices up to 16 ticks late, and by then the authority has no state of that tick.

| Option | Outcome |
|---|---|
| Authorities keep a second of old states | The exact tick, but every healthy match pays. Dropped on paper. |
| Put the authority's state in the recording, and compare it with a replay | Shows nothing if the standby was the one that went wrong, and needs a recording. Dropped on paper. |
| Keep stepping the standby's wrong state until a snapshot comes | The first design. A snapshot is up to 64 records old, so the copy would always be ahead of it, and a game that never agrees would give no pair. |
| **Hold the wrong state still, wait for a right one that is no older, and step on to its tick** | Built, as `DivergedCopy`. A healthy match pays one test of a pointer for each batch. The steps come 250 µs at a time. |

So the pair is from some time after the first difference, which a chaotic game will have spread. It is in the memory of the standby's relay, since a joined relay has no disk, and any relay fetches it by an inspection.
It needs the `matchmake` scope, because it shows a live match's hidden state.

## The start of a match

The match's clock says when tick 0 was due, until it slips. So the date is logged at the first slip, or else with the end, and a healthy match's records and snapshots do not grow. The end less the ticks would be short by every outage.

**Tests.** `Tracing.*`, `DivergedStates.*`, `backend.tracing_test.Tracing`, and the console's. The simulator's downloads require each fault to recur.

**F486.** The manual first divided `tidewater_divergences_total` by the matches that ended. But each standby counts each time, and one match in ten that diverged for 5 s gave 120%. `tidewater_matches_diverged_total` counts it once.
