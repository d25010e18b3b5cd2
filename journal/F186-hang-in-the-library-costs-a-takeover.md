# F186: a hang inside the C library costs the neighbours a takeover

**Found by** an outside test of studios' games, in three runs of four. A step filled a vector of 4 GiB, and a sound match on its thread changed authority and waited up to 283 ms. Nothing was lost.

**Cause.** The watchdog [vouches](a-hang-outlasts-support.md) for a stuck thread five times, which was sized for 70 ms. A call that is in a library has since been given 50 ms more.

Support ran out at about 110 ms, just as the call was abandoned. Only a run's first round showed it, most likely because a stall lengthens the margin.

**Fix.** The handler notes when it lets an overdue call go on, and the watchdog then vouches for up to 100 ms more. That covers the time for [a lock](F182-failed-call-keeps-its-lock.md) too.
A thread that gets no core, or blocks the signal, notes nothing and is replaced as soon as before. So is one that is still in the allocator or the loader after that, since a takeover is then quicker than waiting.

**Cost.** None in a call that returns in time. The neighbours still wait for the call: 133 to 183 ms between frames in the bug's script.

**Tests.** The script had a takeover in four runs of four before, and in none of four after. `Guard.GoesOnTellingOfACallThatIsLetFinishALibrarysFunction` fails without the fix.
`Support.OutlastsAGameThatHangsAndIsReprieved` shows that standbys heed the further words, on the simulator's model of the watchdog.
