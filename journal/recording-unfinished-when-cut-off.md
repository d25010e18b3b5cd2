# A whole recording was `not_finished` at a relay that was cut off

**Found by** reading `Searches::judge`, and shown by `RecordedMatches.OneThatWasWholeIsNotCalledUnfinishedByARelayThatIsCutOff`.

**Cause.** A home that had lately taken pieces made the answer `not_finished`, before anything looked at the homes that were silent.

**Fix.** With a silent home the answer is `unavailable`. No more relays are asked than before. So a recording that really is unfinished is `unavailable` too while a home is down.
