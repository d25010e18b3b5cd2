# F709: after two drains, one crash lost every match of five seats

**Found by** a tester, with `five-seats-lost-to-one-crash`.

**Cause.** A leaver that nobody could replace was dismissed, but stayed in the seating. After two, the majority needed all three that were left, where a group of three would have outlived any of them.

## Fix

`endurance_of()` in `group/endurance.h` says what a seating outlives: any one relay, then any one site, then how many relays at once. `Membership` had five passes that each took one kind of seat, and another rule for a release.
Now it tries every choice among its candidates, of which there are seldom more than six, and takes the greatest by this order:

1. It is on two sites, so that its result can be saved.
2. Its endurance, counting the seats that answer and stay.
3. The same, with those that drain.
4. The same, with the silent in their place.

The candidates' rank breaks ties. Five seats become three if three are as good by both 2 and 4. A leaver is released only after that.

| Five seats | Become three? |
|---|---|
| One or two drain, or are known to be dead | Yes. Four of five outlive no more than three of three, and a later authority would not know that the fifth had gone. |
| Three would be on one site, and three sites are in reach | Yes |
| Two are silent | No. If they are only cut off, the five outlive two deaths, as promised. So three crashes in turn, with no relay to spare, still lose the match. |

**A mistake on the way.** A group that had shrunk let a third relay drain, as any group of three does. `Drain.OfManySeatsThatCannotBeReplacedLeavesJustAMajority` caught it. A match that is meant to have five seats keeps three.

**Cost.** With no relay to spare, a restart takes two snapshots of each match where it took one.

**Tests.** `FiveSeats.*`, `Endurance.*` and `LongFaults.FiveSeatsOutliveACrashAfterDrains`. The wrong rule `five-stay-five` undoes the fix.
