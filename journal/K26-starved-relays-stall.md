# K26: relays that are starved of CPU stop play

**Found by** the project's own trials of [overload](overload.md) and of a [full house](full-house.md).

**How it shows.** With every relay far short of time, play stops for 1 to 12 s, and authorities that are only slow are replaced.

**Cause.** Frames can be thinned, but every input must still be read and every tick logged. Once that alone needs more time than there is, pulses are late, and elections add to the work.

**Not fixed, and no fix was tried.** As with [K25](K25-links-at-a-third.md), some matches would have to stand still so that others could play. The simulator starves relays in some of its seeds. It holds those runs to every promise but the time to resume, and to playing as before once the fault ends.

**Test.** `Starvation.MatchesPlayOnThoughEveryRelayIsShortOfTime` is expected to fail. Each datagram costs a millisecond there, which is several times what the relays have, and nobody plays for the whole 8 s.
