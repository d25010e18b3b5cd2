# F913 and F914 (open): what the stream of events and F475's fix broke

**Found by** a tester of those fixes, on real relays. The causes are by reading.

| Id | Script | Now | 0.6.0 | Likely cause |
|---|---|---|---|---|
| F913 | `event-stream-starves-frames` | 625 to 800 of 2,100 inputs applied, at 256 to 280 kbit/s | 1,546 to 1,801, with gaps | `EventFloor` sends twice what arrives, whatever the delay, and ahead of the frame. At 350 kbit/s all is well. |
| F914 | `lossy-line-never-fetches-world` | 36 to 49 s at 15% loss | 9 to 15 s | Above `kLossWithRoomMax` only the credit is sent. |

**Begun, and not finished or measured.** For F913: a floor of 0.7 to 0.9 times the arrivals while no frame gets through, and at most 0.7 s between frames.
For F914: compare the loss with what the path loses without parts, and let a burst stand for up to four ticks.

The two changes stay meanwhile. Without the stream, present clients lose confirmed events for good on long or lossy lines, with no fault at all.

**Tests.** None yet.
