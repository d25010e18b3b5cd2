# F199: on a thin line, scenes crowd a spectator's events out

**Found by** the independent test of the spectators.

**How it shows.** With 4,000 bytes of change a tick on a line of 1 Mbit/s, 40 to 57% of the events come as `GAP`s, though they need a quarter of the line at most.

**Cause,** by reading. A relay has no rate for a spectator's line, and sends every scene until none has been acknowledged for a second. The queue overflows, and the large scene that carries the events is lost and halved.

**What failed.** Sending only five scenes a second to a spectator who is behind, by three signs. Each ran for 30 s on 21 pairs of a game (6,000 bytes of ballast; 4, 8 or 32 events a tick) and a line. Eight of those are thin and have gaps today.

| Sign | Thin lines mended, of 8 | Scenes at 8 events, 8% loss and 150 ms | Gaps there at 32 events |
|---|---|---|---|
| None, as today | 0 | 479 | 1 |
| A large scene needs a third try | 1 | 72 | 21 |
| The spectator is 480 events behind | 2 | 147 | 25 |
| Both | 1 | 190 | 21 |

None of them tells a full line from a wide one with loss, where fewer scenes make things worse. So none was kept.

**Not fixed.** Events travel only inside scenes, so [F177's](F177-events-behind-frames.md) way of sending them first does not carry over. They need a message of their own, as for [F195](F195-far-spectators-of-busy-games.md), and the relay needs a measure of the line.

**Test.** `LargeScenes.LeaveRoomForTheEventsOnALineThatTheyWouldFill` is expected to fail.

**Fixed since** by [a stream with receipts](event-streams.md). The test that was expected to fail now passes.
