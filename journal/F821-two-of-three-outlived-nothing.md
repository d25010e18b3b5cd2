# F821: three seats, of which one had left, outlived no death

**Found by** the project's own [journal](three-seats-on-three-relays.md#the-limit-and-why-no-design-removes-it). In a mesh of three relays, any crash during another's restart lost every running match.

**Cause.** As in [F709](F709-five-seats-lost-to-one-crash.md), the leaver stayed in the seating. A pair outlives its standby's death and its authority's crash, but two of three outlive neither.

**Fix.** A leaver is taken out of the seating, by an ordinary change, and so is an authority whose watcher has announced its death. `Membership::released_` and its rules are gone.

**Cost.** A release takes two more round trips. And a pair is not handed off, since a death amid the election would lose it. So an overloaded or troubled relay keeps its matches until a third is back. This fix had once been rejected for that.

**Left.** The authority's silent death, which [no protocol can outlive](three-seats-on-three-relays.md#the-limit-and-why-no-design-removes-it) as well as the standby's. `OutlivesTheSilentDeathOfItsAuthority` is back, and is expected to fail.
A third seat that is only silent keeps its vote, so a second death loses the match if the first was one too.

**Test.** `APairOfSeats.F821...` fails without the fix.
