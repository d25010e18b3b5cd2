# F375: too small a reserve where only some tickets name both sites

**Found by** a review of the first try at [F345](F345-second-ways-in.md), which booked every second way as if it had been dealt.

That try was replaced the same day: the books follow the links that players keep, whoever chose them. The row in the README outlived it.

**Test.** `EntryRoom.F375...` holds the books against nine mixes of named and dealt second ways. No code changed, so it was not seen to fail.
