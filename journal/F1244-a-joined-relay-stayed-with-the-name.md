# F1244: a joined relay stays with its site's name when another site takes it

**Found by** a tester, with `joined-at-excluded-site-gets-seats`. One edit renamed an allowed site to an excluded one's name, and that one to a third. A joined relay of the excluded site then got seats in 7 to 9 of 9 matches.
It came with the fix of [F1121](F1121-a-freed-name-was-not-followed.md), before which the match lacked the seat. An exchange of names did it before that too.

**Cause.** A joined relay knows its site by name alone, and is dismissed only if that name leaves the file.

**Tried.** A `joining::Member` that also names some listed relays of its site cures it on real relays. Its few bytes shift seed 73 of `--joined`, which has no renaming: an authority whose line is cut to 133 kbit/s then holds play up for 5.3 s, and fails the check of progress. Without them it gives way after 4 s. That stall was not traced.

**Test.** `ANameThatChangesHands.F1244*` is expected to fail.
