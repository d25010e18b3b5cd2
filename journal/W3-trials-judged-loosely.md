# W3: trials held the window and the second loosely

**Found by** a reading of the checks against the promises.

| It let pass | Now | Test |
|---|---|---|
| An input that was refused 100 to 145 ms after its tick | The slack is 5 ms, as it was across a takeover | `Strictness.TheWindowIsJudgedToWithinFiveMilliseconds` |
| Any refusal while a fault touched any seat, or for 2 s after a failure | Only an overflow, a lapse of the lab, or an authority that its players cannot hear excuses one | `Strictness.TheWindowIsJudgedJustAfterAFailure`, `ReportTest.TheWindowIsExcusedBy...` |
| A player who was never served again, if another was | Each player is owed the second | `Strictness.OneServedPlayerDoesNotMeetTheSecondForAnother` |

Each of these tests failed on the old checker.

**The clock.** A tick's due time is read off an epoch's promptest frame. If the gate held every frame, that is late, and 5 ms would convict a relay that did right. So the tight slack needs one tick that was
confirmed before the gate could have wanted it, and otherwise 50 ms stays. Reading the clock off the verdicts' lateness was dropped: it is tight only in matches that have late inputs.

**Unanswered inputs.** With faults no longer excused, a match that stood still could have looked like one whose frames went on without a verdict. The head must now have passed the input by a second too.

**A wrong first try.** The first live trial convicted four matches. Each time it was the bot that leaves: it had stopped sending up to 1 s before the failure, so no successor could find it. The checker was wrong,
and such a bot now writes `Stopped` when it falls silent.

**Left.** A fleet knows neither when a datagram arrived nor which failures were lone ones. A bot whose uplink is limited does not know which inputs a datagram holds. One player's long wait is only counted
if it came through an entry relay or a full trunk, or is no more than a second plus the longest stall of its own line.
