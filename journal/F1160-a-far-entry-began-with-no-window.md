# F1160: a player who moved to a far entry relay lost inputs for three seconds

**Found by** `FarEntry.ItsDistanceIsNotTakenForAQueue`, which failed on 18 of 100 seeds.

**How it showed.** At 128 Hz with inputs of 32 bytes, a player lost the entry relay beside it, and moved to one 170 ms away. In the fourth second after that, up to two fifths of its inputs still lost their ticks.

**Cause.** [F132](F132-far-entry-taken-for-a-queue.md) has the uplink measure afresh there, and that also put its window back to 2,000 bytes, or about one message. So it sent only probes, every 100 ms, and its acknowledgements went with them.
In the trace, the authority's baseline then stays where it is, and frames stop for 0.6 s at the limit of its age. Only frames open the uplink's window.

**Fix.** The uplink keeps its window, since the player's own line is the same. It still forgets its round trips and its rate. None of the 100 seeds fails now.

**Cost.** If the way to the far relay is narrower than the near one was, the first round trip can send as much as that carried. A new authority still begins at 2,000 bytes, which was not looked into. Clients of 0.6 and earlier keep the fault.

**Test.** `FarEntry.F1160...`. Four of its seeds failed without the fix, when they were run as shifts of the older story.
