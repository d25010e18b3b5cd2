# F1160: a player who moved to a far entry relay lost inputs for three seconds

**Found by** `FarEntry.ItsDistanceIsNotTakenForAQueue`, which failed on 18 of 100 seeds.

**How it showed.** At 128 Hz with inputs of 32 bytes, a player lost the entry relay beside it, and moved to one 170 ms away. In the fourth second after that, up to two fifths of its inputs still lost their ticks.

**Cause.** [F132](F132-far-entry-taken-for-a-queue.md) has the uplink measure afresh there, and that also put its window back to 2,000 bytes, or about one message. So it sent only probes, every 100 ms, and its acknowledgements went with them.
In the trace, the authority's baseline then stays where it is, and frames stop for 0.6 s at the limit of its age. Only frames open the uplink's window.

**A fix that was undone.** The uplink kept its window, and none of the 100 seeds failed. But a tester put the far relay behind 300 kbit/s with 64 kB of buffer (`farentry`).
Six players then had 19 to 78% of their inputs on time for 30 s and more, where they had 54 to 98% without the fix and 69 to 95% on 0.6.0. The kept window probably fills the buffer. That is worse than the bug.

**Left to try:** a window of the old sending rate times the new round trip.

**Test.** `FarEntry.F1160...` is expected to fail.
