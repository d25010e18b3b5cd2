# F1262: jitter or loss on a wide line leaves a spectator a few states a second

**Found by** a tester, on real relays. Spectators of a busy game with scenes of 1.5 kB, 200 ms away with 150 ms of jitter, got 6.5 states a second, and 3.5 at 20% loss. 0.6.0 gave 21 and 19. No event was lost.

**Cause.** [The stream of events](event-streams.md) takes reordering of over 40 ms, or heavy loss, for a full path. Large scenes then make room for the events, though those are keeping up.

**Tried, and undone** (12581be0). Scenes made room only while the oldest unsent event was also over 300 ms old. That gave 24 states a second with the jitter, and 19 at 20% loss. Forty simulated thin lines had the same gaps as before.

But the next tester used thin lines with buffers of 4 to 16 kB (`scenes-crowd-out-events`). At 180 kbit/s, 4 of 32 spectators lost 1,873 to 4,170 events, where none had before, and states fell from 4.1 a second to 1.5.
By reading, events that were sent and lost counted as keeping up, so scenes overflowed the buffer. The old bug loses nothing, so it is back.

**Not tried.** Going by the oldest event that is not acknowledged.

**Test.** `FarEvents.F1262*` is expected to fail.
