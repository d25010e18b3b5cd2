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

**What is left.** While 300 KiB of commands pass through a line of 2 Mbit/s, play still stumbles. In the worst run that I read it stopped for 3.9 s: a standby had
fallen 30 records behind, and the log that was sent to catch it up overran the line's 25 KB of buffer in four epochs running. Look-ups and reads of results
keep their limit of 150 repeats a second.
