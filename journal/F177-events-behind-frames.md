# F177: on a thin line, frames crowded the events out

**Found by** the independent test of the clients.

**How it showed.** With 4,000 bytes of change a tick on a line of 1 or 2 Mbit/s, a player who was present got a fifth to a half of the events as `GAP`s, though they needed half of the line at most.

**Cause.** Events went only behind a frame, in one burst. The frame had filled the line's buffer, so the burst lost its end, and everything from the first hole on was sent again. Beside the repeats of a large view none went at all.

**Fix, in part.** Once events have fallen a second behind on a full path, they go on every tick, ahead of the frame, at one and a half times the rate at which they were emitted. A repeat then covers only the hole.
The frames' controller is not told of them, and finds the line thinner.

In a sweep of views of 2 to 14 kB, 4 to 32 events a tick, 0.4 to 2 Mbit/s and up to 3% loss, 26 of the 30 lines that had room for the events gave gaps before, and 4 do now. Those have 400 kbit/s, and cannot buffer one frame.

**What failed.** Giving the events three quarters of the controller's rate: only frames clock it, so fewer frames meant a stalled window and waits of 2 s. Going first only while frames are acknowledged left the gaps
wherever frames were larger than the buffer. Going back to the old way 2 s after the path was last full left them in 3 of the 30.

**A bug in the first version,** which had no gaps on any of the 30. A wide line with much loss and a long round trip seems full at times. Repeating one hole in each round trip was too slow there, and 9 of 18 such lines got gaps
that had had none. `ManyEvents.AllComeAtAnyRoundTripAndThroughLoss` showed it. Repeats now widen while the events fall behind, and events that lose 3 s by going first go back to the old way. Beginning only at 3 or 5 s,
or by how much the line carries, lost more thin lines than it saved wide ones.

**Cost.** On those wide lines the busiest game's events trail by up to 9 s, where it was mostly 1 to 3. One of the 18, with 15% loss at 300 ms, still had two gaps in 30 s.
Frames are fewer on a thin line. On one that is too thin for the events alone, frames came up to 4 s apart until the events were 8 s old. From then on the frames go first again, and there are gaps.

**Test.** `ManyEvents.AllComeOnALineThatTheFramesAloneWouldFill`, which had 68 and 49 gaps before. `ManyEvents.AllComeOnALineThatBuffersLessThanOneFrame` is expected to fail.

**Fixed since** by [a stream with receipts](event-streams.md). The test that was expected to fail now passes.
