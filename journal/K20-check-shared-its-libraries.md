# K20: `game check` passed a game that kept a pointer into the C library

**Known** since [the check was built](game-check.md).

**Cause.** The replay "in another process" ran in a forked child, which has the program's libraries, stack and heap where its sibling had them. Two relays do not.

**Fix.** That replay runs in the program started afresh, which is handed the recordings in a file in memory.

**Considered, and not built.** Searching the state for words that look like addresses would now and then accuse a sound game.

**What no check can do.** It still cannot see code that its ticks never reach, a difference between two machines' libraries, or this pointer on a machine that does not randomise addresses.
On a mesh the standbys see those, and the result [says so](K11-divergence-unreported.md).

**Cost.** One more copy of the recordings while the check runs.

**Test.** `GameCheck.FindsAPointerIntoTheCLibrary`, which was expected to fail until now.
