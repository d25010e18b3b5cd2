# F1262: jitter or loss on a wide line left a spectator a few states a second

**Found by** a tester, on real relays. Spectators of a busy game with scenes of 1.5 kB, 200 ms away with 150 ms of jitter, got 6.5 states a second, and 3.5 at 20% loss. 0.6.0 gave 21 and 19. No event was lost.

**Cause.** [The stream of events](event-streams.md) takes reordering of over 40 ms, or heavy loss, for a full path. Large scenes then made room for the events, though those were keeping up.

**Fix.** Scenes make room only while the oldest unsent event is also over 300 ms old.

**Test.** `FarEvents.F1262*`. Its two cases were run before the fix, with 201 and 87 states in 30 s, where it asks for over 300. They now have 569 and 399.
On real relays the median is 24 states a second with the jitter, 19 at 20% loss, and 14 with both.

**Cost.** On thin lines events come later, mostly by under half a second. Of 40 simulated lines of 200 to 1,000 kbit/s, the same three have gaps as before, and as many.
Most get about as many states or more. The worst, at 200 kbit/s, gets half as many.

**Left.** The stream still takes such a path for a full one. With jitter and loss together a spectator gets fewer states than from 0.6.0.
