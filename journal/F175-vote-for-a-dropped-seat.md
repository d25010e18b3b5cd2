# F175: a vote went to a seat that the match had dropped

**Found by** `Spectators.AreShownNothingWrongInAStorm`, whose seventh seed took 1,020 ms to resume when built by clang.

**Cause.** A seat had been in a seating that was never committed, and still took itself for a member. It doubted along with the others, and with no handicap it came first in one member's choice. That vote was wasted, and the match waited 400 ms more for another.

**Fix.** A seat that is not in our seating, and whose log is older than ours, comes last in the choice. That decides only for whom a seat votes, and not when.

**Tests.** That story failed only in clang's builds. `ASeatingThatWasNeverCommitted.DrawsNoVoteToItsNewcomer` scripts the case, and takes two elections without the fix.
Its first version passed without the fix: the newcomer had been away for a second, and so came last for its lagging log.
