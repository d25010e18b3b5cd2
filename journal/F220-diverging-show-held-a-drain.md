# F220: a show that kept diverging held a drain for several times its delay

**Found by** an outside test of drains. With a delay of 2 s, and standbys that had just been restarted, a drain took 12 to 14 s.

**Cause.** A replay that has failed starts over from a later key. Meanwhile its relay spared a leaving spool only for one that went back as far, though it could no longer use those keys.

**Fix.** The other spool need only go back to where the replay failed. The finder's drain then took 2.4 s.

**Test.** `Sparing.NeedsNoPastFromBeforeAFailedReplay`, which failed before.

**Left.** The last independent check saw the script's drain take 7.0 s with a delay of 2 s, against 1.2 s for a sound game. Three drains in its random runs took 10 to 17 s with delays of up to 8 s. That was not traced, and has no test.
