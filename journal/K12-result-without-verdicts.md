# K12: a result without the last verdicts

**Found by** the project's own notes ([last-verdicts.md](last-verdicts.md)), and shown on real relays by the independent test of known faults
(`k12-result-without-verdicts`).

**How it showed.** After a downlink was dark for 4 s across the end, the client closed as `SAVED` with 64 inputs unanswered. The game had applied about 25.

**Cause.** Verdicts travelled only in frames, and the seats that made frames had gone.

**Fix.** The result keeps an `Account` for each place: its connection's generation, its next seq, those of its last 64 verdicts that were not "applied on
time", and its last command. `entry::Settled` fixes them just before the conclusion, so every seat saves the same bytes though verdicts go on. Every
input after that is refused as `MATCH_OVER`, which a client can say by itself. It used to be `OUT_OF_ORDER` for some, and two clients of one player could
have disagreed. A client that finds a later generation in the account was replaced, cannot use it, and closes as `REPLACED`.

Released clients cannot read a `Reckoning`. They gain from the longer stay of [F37](F37-close-without-gap.md). I looked for a way to give them verdicts
from the result, and found none: they take verdicts only from a frame that they can decode, and a result holds no view.

**Costs.** A result grows by about 10 bytes a player, and 3 for each late or refused input among a player's last 64: at most 13 KB for 32 players. Such a verdict
follows no frame that shows its input, and the two checkers allow that only for a client that never had the final state. Results of 0.4 have no accounts.

**Tests.** `Closing.TheResultGivesTheLastVerdictsAndAGapOnceTheSeatsHaveGone` and `Closing.HidesNothingWhenTheAuthorityDiesOnceTheMatchIsSaved`.
