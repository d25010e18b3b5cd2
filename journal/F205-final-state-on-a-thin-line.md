# F205: a player on a thin line closes while its final state is arriving

**Found by** the independent test of the fixes to delivery, from reading that of F174. With a view of 16,000 bytes on 256 to 1,000 kbit/s, 8 of 12 players closed as `SAVED` without it. It showed before that fix too.

**Cause,** by reading. The client waits while it decodes frames or hears echoes. Pieces count as neither, and they clear the suspicion that would make it probe.

**Still open,** with no fix tried and no test. A piece could count as hearing the authority.
