# F133: a roll call took a relay that its mesh file lacked for dead

**Found by** reading the roll call of [F88](F88-left-over-seat-held-a-drain.md#the-roll-call), and shown by a story.

**How it showed.** A relay was added and given a seat, while one standby's relay had not read the new file. The authority crashed, and that relay was drained, as it is for a restart.
Its seat left after 17 s, and the match was lost with two of three seats alive.

**Cause.** A relay that is not in the file counted as removed, and so as holding nothing. It may as well be new.

**Fix.** Each answer carries a digest of the relays that can hold a seat by its sender's file, and a seat is spare only if all agree with its own. Whoever seated the newcomer is among those who must answer.

**Cost.** Eight or nine bytes in an answer. A lost match's seat holds up a drain until the relays have the same list of relays.

**Test.** `ANeededSeat.HoldsUpADrainThoughItsFellowIsNotInItsMeshFileYet`.

**A lead that is no bug.** A lost match's seat also holds up a drain while any relay is away, though it never heard of that one. Its authority can have seated that relay in
the last moment without telling it, and the two would then be a majority (`ANeededSeat.HoldsUpADrainThoughAllTheSeatsThatItKnowsHaveRestarted`). Only that relay's answer tells the cases apart.
