# F1244: a joined relay stayed with its site's name when another site took it

**Found by** a tester, with `joined-at-excluded-site-gets-seats`. One edit renamed an allowed site to an excluded one's name, and that one to a third. A joined relay of the excluded site then got seats in 7 to 9 of 9 matches.
It came with the fix of [F1121](F1121-a-freed-name-was-not-followed.md), before which the match lacked the seat. An exchange of names did it before that too.

**Cause.** A joined relay knew its site by name alone, and was dismissed only if that name left the file.

**Fix.** A `joining::Member` also names up to four listed relays that its site had when it joined. If a file has none of them under that name, and one under another, the name has changed hands.
Every relay with that file, even one that has just started, then puts it at a site `NAME~former`, which no limit can allow. The relay drains and exits with 1, as after any renaming.

**Not chosen.** Undoing the fix of F1121 would have left the exchange. Refusing to follow a name that has joined relays fails at a relay that has yet to hear of them.

**Cost.** Up to four ids more in each message about a joined relay. Moving those listed relays to another site now dismisses it too, though its site lives on.
The bytes shift seed 73 of `--joined`, which has no renaming: an authority whose line is cut to 133 kbit/s then holds play up for 5.3 s, where it did for 4 s. That is [F1246](F1246-a-cut-line-held-play-up.md).

**Left, by reading.** If all of those relays have left the file since it joined, it goes by the name alone.

**Test.** `ANameThatChangesHands.F1244*` failed without the fix. The tester's script passes on real relays, also with `swap`.
