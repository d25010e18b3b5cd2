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

**A second pass.**

| It let pass | Now | Test |
|---|---|---|
| One player's long wait behind an entry relay or a full trunk | It is owed the second like any other | `Strictness.APlayerBehindAnEntryRelay...` |
| Any wait in a fleet | The merge knows the launcher's faults, and convicts a takeover of over a second after a lone one | `FleetTest.AWaitOfOverASecond...` |
| Any refusal in a fleet, or on a limited uplink | It is convicted if it came back before its window can have ended | `Strictness.ARefusalThatComesBack...`, `SoIsOne...` |

The last needs no time of delivery. A tick was not due before an input left that was on time for it, and an input had arrived before its verdict came back.
Tried on the simulator's diaries, it convicted 68 of 5,000 seeds. I guessed at a head that lags its clock, and went by the earliest of a second's ticks, which cured few. In fact all 68 make a relay's monotonic clock jump.
So the tighter rule stayed, and it is not applied in the simulator, whose auditor knows each arrival.

**Left.** That rule misses a refusal that is early by less than a round trip. In a fleet nothing better is known. On a limited uplink the bot could open its own datagrams, as the audit does, which I did not build.
A fleet keeps only its wired players' waits. A player's wait is only counted if it is no more than a second plus the longest stall of its own line.

**A third pass.** A fleet saw a wait only if a new epoch ended it, so a match that waited for its paused authority, or never played again, passed. A part now keeps every wait of over a second that no new
epoch ends, and the merge convicts it if the relay that led then had failed alone. A part's file is version 4. `StoppedMatch.*` has the cases. It has not run across machines.

A gated epoch's clock is now read off its inputs (F194). What is left has tests that are expected to fail: `Strictness.ARefusalOfAnInputThatWasOnTime...` and `StoppedMatch.IsAViolationWhateverItsPlayersLines`. To convict any would be a guess.
In a fleet, an input that left in time may really have been lost, and a wait on a rough line may be the line's own.

A review found one more gap, which came with F194. Until an input of a gated epoch has been applied, nothing dates its ticks, so a refusal there counts as unchecked. Before, it was held to 100 ms.
`Strictness.TheWindowIsOwedToTheFirstInputOfAGatedEpoch` is expected to fail.
