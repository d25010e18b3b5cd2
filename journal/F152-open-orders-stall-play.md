# F152: some hundreds of open orders stalled play on a narrow link

**Found by** the simulator's first backend (W5), which was then made gentler. A review of changed checks asked for it back.

**How it showed.** 300 orders pile up during a 4 s outage, on lines of 2 Mbit/s. Once the outage was over, players waited 5 to 9 s at a time. With commands of
300 bytes or more, at most 7 orders were answered in the next 12 s, and the five relays offered up to 9 MB a second to lines that carry 1.25.

**Cause.** Each open order went to every home and seat five times a second, and after a second by a detour too. The only limit was 150 repeats a second after the
first second, of any size. An order is answered when its match commits, so repeats that filled the authority's line kept every order open.

**Fix.** `OrderPacer` lets 8 KiB of a match's orders be unanswered, and beyond that sends one every 200 ms. An answer settles all that was sent before its order.
Repeats also share 32 KiB for the whole relay, and beyond that ten a second. Commands have their own lane, so a kick does not wait for them. Orders in their last
second go last: otherwise a steady flood would have each sent too late to be answered.

**Tests.** `OrderFloods.*`, `OrderPacer.*`, and the backend that repeats every 400 ms in half of the seeds with orders. On 30 seeds each, the 300 orders are now
applied in 1.4 to 3.7 s (50 bytes), 3.6 to 5.0 s (300 bytes) and 7.1 to 12.6 s (1,024 bytes), and nobody waits 5 s.

**Cost.** One relay passes one match about 30 short commands, or 7 of the longest, for each round trip and commit. A burst of 1,000 short ones through five relays
of a region takes 1.2 s. A larger burst gets some `503`s.

**What I ruled out.** A window of open requests: each that times out lets in another that is about to, so the window turns over as fast as orders come.

Look-ups and reads of results keep their limit of 150 repeats a second.

## Large commands

300 KiB of commands on a line of 2 Mbit/s still stopped play, once for 3.9 s. Each of five relays had its own window of 8 KiB, and the authority logged all that came, for two standbys: 80 KiB into a buffer of 25.

**Fix.** The authority holds commands back while 8 KiB of them are uncommitted, or 2 KiB while its link is congested. Other orders do not wait.

| | Seeds | Longest wait of a player | All 300 applied in |
|---|---|---|---|
| Before | 8 | 451 to 1,062 ms | 5.5 to 9.8 s |
| After | 24 | 148 to 322 ms | 8.2 to 10.5 s |

**Cost.** A match takes 8 KiB of commands for each commit, however many relays pass them on.

**Test.** `OrderFloods.OfLargeCommandsStopPlayOnNarrowLinesForUnderASecond`, which was expected to fail, and did.
