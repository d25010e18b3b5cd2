# F220: a show that kept diverging held a drain for several times its delay

**Found by** an outside test of drains. With a delay of 2 s, and standbys that had just been restarted, a drain took 12 to 14 s.

**Cause.** A replay that has failed starts over from a later key. Meanwhile its relay spared a leaving spool only for one that went back as far, though it could no longer use those keys.

**Fix.** The other spool need only go back to where the replay failed. The finder's drain then took 2.4 s.

**Test.** `Sparing.NeedsNoPastFromBeforeAFailedReplay`, which failed before.

**Left.** The last independent check saw the script's drain take 7.0 s with a delay of 2 s, against 1.2 s for a sound game. Three drains in its random runs took 10 to 17 s with delays of up to 8 s.

**A trace of what is left.** `AWatchedMatch.HoldsADrainNoLongerForDiverging` is expected to fail. The longest of its drains, over 24 seeds, takes 5.5 s. In four that were traced, each relay that went on showing the match spared the spool within 0.3 s.
But a failing replay sends its spectators from relay to relay, and a show that they have left stops asking without a word. Its need then stands for 5 s, so that they can turn up elsewhere. In two traces that show was the draining relay's own. In the other two it is inferred.

The spool could drop such a need once another show of the same delay spares it. That was not built: the other show vouches only for the records from its own place on, and the spectators who moved may be owed earlier events.
