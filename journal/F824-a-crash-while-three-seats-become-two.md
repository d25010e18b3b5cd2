# F824 (open): one crash while three seats become two loses the match

**Found by** a tester of [F821](F821-two-of-three-outlived-nothing.md)'s fix. Three relays were 80 ms apart, and one drained. A crash of either other 1.5 s later lost 14 to 20 of 20 matches, though the leaver still held its seats. 0.6.0 loses them too, and for the whole restart.

**Cause,** by reading. The joint seating of three and two needs both that stay. Until the pair's own seating is committed, none of a pair's ways out applies. That is two round trips, and all of a relay's matches cross them together.

**Not yet tried.** Dropping one seat in a single step would halve the gap. Closing it needs a pair's rules to cover one that is not yet committed, with the leaver's vote as proof.

**Test.** `APairOfSeats.F824...` is expected to fail.
