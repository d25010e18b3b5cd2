# F912 to F914 (open): what the stream of events and F475's fix broke

**Found by** a tester of those fixes, on real relays. The causes are by reading.

| Id | Script | Now | 0.6.0 | Likely cause |
|---|---|---|---|---|
| F912 | `last-events-lost` | 66 of 144 players got a gap at the end | 0 of 72, with its library | After the end the stream has a turn each 120 ms, and an outage has left it little window. It needs about a second more than the old burst. |
| F912 | `narrow-path-loses-events` | 3 of 12 got gaps behind a limit of 600 bytes | It shows too | Their largest datagram never fell. |
| F913 | `event-stream-starves-frames` | 625 to 800 of 2,100 inputs applied, at 256 to 280 kbit/s | 1,546 to 1,801, with gaps | `EventFloor` sends twice what arrives, whatever the delay, and ahead of the frame. At 350 kbit/s all is well. |
| F914 | `lossy-line-never-fetches-world` | 36 to 49 s at 15% loss | 9 to 15 s | Above `kLossWithRoomMax` only the credit is sent. |

**Not yet tried:** any fix. The two changes stay meanwhile. Without the stream, present clients lose confirmed events for good on long or lossy lines, with no fault at all.

**Tests.** None yet.
