# F226: a pair is lost if its authority crashes just after handing off

**Found by** the independent test of the fix for [F201](F201-pair-of-seats-lost.md). Its random run lost two matches so, and a script then lost 12 of 12.

**How it shows.** The authority of a match of two seats hands off, and is killed within a round trip. The heir lives and a third site is in reach, but the match ends as `presumed_lost`.

**Cause.** The will ends with the office, so no notice is sent. The heir has the vote and takes office, but its first record is never acknowledged, and it may seek a third seat only after a commit.

**No fix was tried.** The heir cannot go on alone without proof, since the old authority may only be cut off. A will that outlived the office could give that proof, but must end before that seat votes again or stands itself.
That is a new rule of safety, which the model does not cover.

**Test.** `APairOfSeats.OutlivesTheCrashOfAnAuthorityThatHasJustHandedOff` is expected to fail.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
