# F122: a late reload has running matches fed as lost

**Found by** the independent test of the fixes to stored data, from reading that of F104. It showed before that fix too, less often.

**How it shows.** Three relays gain three more, and one old relay reloads 20 s late. 7 to 9 of its 40 running matches are fed as `presumed_lost`: those whose new homes are all new relays.

**Cause.** The new homes are told of the match's birth, but its authority announces it only to the old ones. After 15 s they mourn it, which needs no proof.

**What failed.** Mourning nothing while a relay was last seen with another layout, first in the look-up and then where the loss is logged. The test had as many losses with it, 9 of 40.
Probably the late relay never answers the new ones, so they have not seen its layout, and take it for dead. They would have to learn of it from the relays that know both.

**The same mistake elsewhere.** Matches that ended meanwhile were fed as lost too, by whichever homes went by the other file than their authority.

**Fix.** A home that looks into a silence also asks the match's former homes, which know both sides. It logs no loss if any of them has heard of the match lately, holds its result,
or sees one of its seats, homes or former homes up with another layout.

**Cost.** A true loss is fed only once those relays agree on the file, or the late one is down.

**Tests.** `MidChange.RunningMatchesOfARelayThatReloadsLateAreNotFedAsLost` and `...MatchesThatEndWhileRelaysDisagreeAreNotFedAsLost` failed before. `...MatchesThatDieWithALateRelayAreFedAsLost` guards the other side.
