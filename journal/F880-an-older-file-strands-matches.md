# F880 (open): a relay that runs briefly with an older file strands matches

**Found by** a tester of F762's fix. Relay c1 had been added to a1 and b1, and 20 matches were running. b1 was killed, ran for 3 s with the file from before c1, and was killed again.
Three matches then stayed `unavailable` for the 15 s that were watched, with a1 and c1 up. With the right file none did, and none does on 0.6.0, so this is a regression.

**Tried.** c1 also stayed unready, on b1's word that it was not listed. That word now lapses, and the three matches are still stranded, in two runs of two.

**Cause.** Not traced. A guess: those matches were handed back to b1, whose file lacks c1, and it shrank them to a pair, as [F821](F821-two-of-three-outlived-nothing.md) now does. Its death would then lose them.

**Test.** None yet.
