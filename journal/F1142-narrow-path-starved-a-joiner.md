# F1142: a late joiner on a narrow path got five frames a second, and lost events

**Found by** a tester of [F912](F912-last-events-lost.md), on real relays. Of four players who joined 2 s into a match of 90 events a second, on a path that drops datagrams over 900 bytes, three got a gap.

**Cause.** With 32 events owed, each usual frame was dropped whole. Only a stalled feed's frame of one event arrived, which ended the stall and reset the client's count of gaps.
The client asked for a stream only once a frame of 32 events, or a piece of one, had arrived. So it asked for neither that nor smaller datagrams.

**Fix.** It also asks when a frame brings an event that an earlier frame's batch left out, though that frame had confirmed its tick. That shows a batch that was cut short, whatever its size.

**Test.** `EventStreams.F1142*`, seen to fail before. The story shows the starved frames, but not the gap: there the client escaped by itself within about 3 s.
On real relays, 3 of 4 lost events before. After, none of 8 did at 900 bytes, and none of 4 at 560.

**Cost.** Two small datagrams, at most twice a second, from a client whose batches are cut short.

**Left.** The fix is in the client library, so those of 0.6 and earlier still lose such events.
`EventStreams.F1142Likewise*` was expected to fail: it drops the client's requests for a stream, and passes if they get through. That is a released client at its worst, since one may escape by itself.
Frames can still be too large: see [F1144](F1144-events-outgrow-a-narrow-path.md).

## The relay's part

When a small batch ends a stall and another stall follows at once, the feed keeps to 400 bytes for 5 s, unless the client has asked for events apart. In 30 s, for a client that never asks, 50 ms away:

| | 0.7.0 | After any stall | After a second stall |
|---|---|---|---|
| 900 bytes, 120 events a second: frames, gaps | 166, 39 | 1,729, 0 | 1,632, 0 |
| 900 bytes, 480 a second | 1,129, 9 | 1,724, 0 | 1,689, 0 |
| A wide path with one outage of 1 s, 480 a second: the worst lag of an event, in ticks | 79 | 283 | 79 |
| Likewise, 1,920 a second | 75 | 341 | 75 |

The first form was the simpler, but made every outage cost such a client 5 s of late events. Both columns have [F1263](F1263-a-very-far-latecomer-loses-events.md)'s longer memory, which the second row needs: its events were up to 637 ticks late.

**Tests.** `F1142Likewise*` now also demands every event for 30 s, and `OneOutageDoesNotHold*` holds the last rows. Their filter kept keys by handle, and threw on the seeds where two relays gave out the same one. It now tries each key.
