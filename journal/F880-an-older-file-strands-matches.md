# F880: a relay that ran briefly with an older file lost matches

**Found by** a tester of F762's fix, with `dead-relays-word-stops-saving`. Relay c1 had been added to a1 and b1. b1 ran for 3 s with the file from before c1, and was killed. One to three of 20 matches never went on.

**Cause.** The logs show that a stranded match was one that had been handed back to b1. A story showed the rest. b1's file had two sites, so it shrank the group to a pair, 30 ms after it began to lead by that file.
And it left no bequest, since a mesh of two sites made none. Its death then lost the match.

**Fix.** A group goes below three seats for a mesh file only when a standby says that its own file lacks the sites too. Every pair now has a bequest: see [F201](F201-pair-of-seats-lost.md#what-was-lost-needlessly).

| Also weighed | Why not |
|---|---|
| Hand nothing to a relay with another file | It can also take over, or be given the old file while it leads. |
| Never shrink for a file | After a real move to two sites, running matches would keep a dead seat, never be whole, and outlive no death. |

**Cost.** After a real move to two sites, matches are whole up to a second later.

**Test.** `AnOlderMeshFile.F880...`. With the bequest alone it still lost the match to a silent death.
