# F1142: a late joiner on a narrow path got five frames a second, and lost events

**Found by** a tester of [F912](F912-last-events-lost.md), on real relays. Of four players who joined 2 s into a match of 90 events a second, on a path that drops datagrams over 900 bytes, three got a gap.

**Cause.** With 32 events owed, each usual frame was dropped whole. Only a stalled feed's frame of one event arrived, which ended the stall and reset the client's count of gaps.
The client asked for a stream only once a frame of 32 events, or a piece of one, had arrived. So it asked for neither that nor smaller datagrams.

**Fix.** It also asks when a frame brings an event that an earlier frame's batch left out, though that frame had confirmed its tick. That shows a batch that was cut short, whatever its size.

**Test.** `EventStreams.F1142*`, seen to fail before. The story shows the starved frames, but not the gap: there the client escaped by itself within about 3 s.
On real relays, 3 of 4 lost events before. After, none of 8 did at 900 bytes, and none of 4 at 560.

**Cost.** Two small datagrams, at most twice a second, from a client whose batches are cut short.

**Left.** The fix is in the client library, so those of 0.6 and earlier still lose such events.
`EventStreams.F1142Likewise*` is expected to fail: it drops the client's requests for a stream, and passes if they get through. That is a released client at its worst, since one may escape by itself.
Frames can still be too large: see [F1144](F1144-events-outgrow-a-narrow-path.md).
