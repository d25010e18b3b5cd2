# F1223: a match's start kept a date that the sites had since put right

**Found by** a tester, in two ways. Both were regressions of [F1204](F1204-a-successor-dated-the-start.md), and were in no release.

| Script | Trigger | Starts that were wrong |
|---|---|---|
| `restart-takes-fast-calendar` | One machine's calendar is 5 to 30 s fast, and any relay restarts | 147 of 300 |
| `small-step-ends-before-start` | Calendars that were 20 s fast are set right in a match | 20 of 20 |
| The same, with `by=600 within=0.3 kill` | The authority dies just after a step of ten minutes | 35 of 40 |

Short matches then ended before they started. 0.6.0 had none wrong.

**Cause.** F1204 logs the start at once, and follows only steps of over 30 s that one authority sees from both sides. A relay that has just started agrees on a date with two votes of three, and takes the later.

**Fix.** The conclusion dates the start again, by the calendar that dates the end. An authority that led from tick 0 knows the start exactly. A successor's clock may have slipped or may lag, so it knows only how late the start can have been, and moves it back to that.

**What the first try showed.** 3 of 40 starts were then ten minutes early. The predecessor had followed the step, and the successor heard of it later and followed it again. So a step back is followed only while the start is still later than it can have been.

**After.** The three cases gave 0 of 90, 0 of 10 and 0 of 120. F1204's four scripts held after the first try.

**Open.** A successor cannot tell a step forward from a slip. So the start stays early if calendars are set forward by up to 30 s in a match that changes its authority, or by more just as it does: 14 of 40 with `by=-600 within=0.3 kill`.
After a step back it stays late by what the clock had slipped: a tester of this fix got 7 s in 29 of 40, with a 10 s outage and then a change of authority (`step-back-after-outage`). About 2,080 other results were right.
Logging every slip would settle it, but changes the log and the recordings. That was not tried.

**Cost.** Nothing in a tick. If slow trunks hold the agreed date back as a match ends, its start is as early as its end, as in 0.6.0.

**Tests.** Three `RefereeTest.F1223*` failed before their fixes. `F1223NorDoesAStepForward*` is expected to fail.

## Every seat knows when the match began

This closes what was open. An invitation carries the match's age, and the seat counts on from it by its monotonic clock, which no slip of the match's clock touches. So whichever authority concludes dates the start as the founder would.
The successor's bound, its care not to follow a step twice, and the difference between a founder and a successor are deleted.

| Option | |
|---|---|
| Log every slip | It changes the log and the recordings, for a date. |
| The age in the snapshot | Dropped on paper. A snapshot keeps its bytes while it is repeated, and can take seconds. |

**Cost.** Up to four bytes in an invitation. A seat's reckoning is late by its promptest invitation's time on the way, and that adds up over a chain of new seats. Clocks whose rates differ add their difference.

**Tests.** `F1223NorDoesAStepForward*` was expected to fail. It now gives the referee the instant, so `StartDates.F1223*` tests how a seat comes by it: after a slip of 10 s, a step, and the death of each founder.
