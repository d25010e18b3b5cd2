# F949 (open): a little loss starves a WebTransport player of frames

**Found by** a tester, with `loss-starves-webtransport`. With 6 kB a frame, 2% loss and a round trip of 80 ms, Chromium got 2 to 7 frames a second, and a UDP player about 50.

**Cause.** ngtcp2's CUBIC takes every loss for congestion. The gateway then skips single datagrams, so what does pass makes few whole frames.

**Tried.** ngtcp2's other controllers. Each figure from Chromium is one run of 21 s on a busy machine.

| Controller | Of the test's 1,800 datagrams | Chromium's frames a second at 2% loss | With no loss |
|---|---|---|---|
| CUBIC | 682 | 2 to 7 | 60, with no wait |
| BBR | Over 1,620 | 29 to 46 | 26 to 60, with waits of 0.4 s |
| BBR2 | 1,582 | Not run | Not run |

BBR skipped 265 datagrams on a sound line, probably when it empties the line to measure its round trip. That would stall every such player to help the few with loss, so it was not kept.

**Not tried.** Skipping whole frames, as the WebSocket side does. That would spend the window better, but not widen it.

**Test.** `Quic.F949*` is expected to fail.
