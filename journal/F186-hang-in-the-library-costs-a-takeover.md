# F186: a hang inside the C library costs the neighbours a takeover

**Found by** an outside test of studios' games, in three runs of four. A step filled a vector of 4 GiB, and a sound match on its thread changed authority and waited up to 283 ms. Nothing was lost.

**Cause,** by reading only. The watchdog [vouches](a-hang-outlasts-support.md) for a stuck thread five times, which was sized for 70 ms. A call that is in a library has since been given 50 ms more.

**Still open,** with no fix tried. It depends on real time, and has no test.
