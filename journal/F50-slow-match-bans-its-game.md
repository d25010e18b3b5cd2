# F50: one slow match kept its game out of an idle mesh

**Found by** the independent stress test (`slow-match-bans-its-game`).

**How it showed.** A match took 12 ms a step for its last 2 s. From then on every match of that game got `no_room`, from relays that were 5% busy.

**Cause.** A game's cost is measured only while a relay leads one of its matches. The last figure stayed for good, peers adopted it, and it was too high to admit the match that could have corrected it.

**Fix.** A cost above an unknown game's is believed for as long as it was seen, plus a second, and for a minute at most. After that it is in doubt: the relay stops telling peers of it, prefers any peer's fresh figure, and takes a match
if an unknown game's would fit. That match is still booked at the old cost, so only one is tried at a time, and its first report replaces the figure whole.

**Set aside.**
- The mean over the match, in place of its end: a match that is slow throughout, once, has the same effect.
- Forgetting the cost, or letting it fade: a game that really is dear would then get four matches a thread in the first burst after every lull.

**Cost.** After a lull, each relay may take one match of a game that really is too dear for it, as it would after a restart.

**Test.** `StaleCosts.OneSlowMatchDoesNotKeepItsGameOutOfAnIdleMesh`. The script's second request is taken, 4 s after the slow match.
