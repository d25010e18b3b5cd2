# K6: a diverging game had no result after two deaths 2 s apart

**Known** from reading, and shown by the independent test of known issues, with two sites to spare.

**Cause.** A successor whose state is wrong keeps the silent authority's seat open for 3 s, since that seat has the only right state and may be back. It did so even when a crash notice had said that the process was gone.
Meanwhile the group had no seat to spare.

**Fix.** Each seat remembers the authority whose death it was told of, also through later elections. Once every other member has answered, a successor waits no longer:
it replaces the dead seat, and ends the match as `nondeterministic` unless one of them has a right state.

**Cost.** None. Players get the result about 3 s sooner.

**With no notice.** A machine that loses power sends no notice, and cannot be told from one that is paused. Its seat is still kept for 3 s.
To replace it at once and take it back later was worked through and not built: the seats that removed it would dismiss it as soon as it asked for votes, and a recruit is sent a snapshot, which here is of a wrong state.
Either would destroy the one right copy, and so end a match that today outlives a pause.

So the waiting successor now removes nobody, and adds two seats of other sites, wrong as their states are (`Membership::reinforce`). Five outlive the second death, and the group shrinks again afterwards. A group that is
too large counts as whole only if all its seats are sound. It costs two snapshots. `Divergence.AMatchGetsAResultThoughItsAuthorityFallsSilentAndAnotherSeatDiesTwoSecondsLater` was expected to fail until then.

**That left four sites.** While the silent seat votes, it and one more are half of the seats that there can be, so no seating outlives both. `Divergence.AMatchGetsThatResultWithOnlyOneSiteToSpareToo` was expected to fail.

**Test.** `Survival.ADivergingGameGetsAResultThoughTwoSeatsDieTwoSecondsApart`, which was expected to fail until now. The bug's script holds.

**Changed check.** The audit called `nondeterministic` untrue if it came within 3 s of the authority's failure. It still does after a pause or a cut, and no longer after a kill.

## Four sites

No seating outlives both deaths while the silent seat votes, so it stops voting. Where five seats cannot be had, the successor gives its place to the one spare and *benches* it (`Membership::bench`). The two objections above are met:

- The leader keeps it as a recruit that already holds the log, so it is sent no snapshot. If it answers with a right state it is seated first, and gets the match as before.
- A seat whose own state is wrong dismisses nobody. In this case all of them are wrong, or the match would have been handed to one.

**A wrong turn.** At first the returning seat itself disregarded dismissals, if it knew of the divergence. But a game that keeps diverging spoils that seat's state too, as it replays its own last records.
The wait only ever saves a match whose fault has passed, and then the absent seat mostly knows nothing of it.

**Cost.** If the successor dies too while the seat is benched, the next one does not know of it. The match then ends as `nondeterministic`, with every acknowledged input, where the returning seat might have played on.

With no relay to spare, two deaths are the loss of a majority, as for any game.

**Tests.** `Divergence.AMatchGetsThatResultWithOnlyOneSiteToSpareToo` fails without the bench. `Heirless.AnAuthorityThatIsBackInTimePlaysOnThoughItsSeatWentToTheOnlySpareSite` fails if wrong seats dismiss.
