# F132: a far entry relay's distance was taken for a queue

**Found by** the simulator in CI: seed 44 with `--entries`, at 435e20b.

**How it showed.** A player lost the entry relay beside it for a moment, and moved to one 185 ms away. For 10.9 s none of its inputs was accepted, though the near one was back almost at once.

**Cause.** The client's uplink began its measurements afresh only for a new authority. It kept the near path's round trip as its base, took the other 360 ms for a queue, and cut its rate to the least.
At 128 Hz with 32-byte inputs it then sent 64 inputs about every 0.4 s, all too late. A client that has a rate puts off its survey of other paths, so it did not find the near relay again either.

**Fix.** The uplink starts afresh when its primary moves to a relay whose handshake took over 40 ms longer than any that it has measured through. Doing so at every move was set aside: a client on a full line tries every path, and would forget that it is full.

**A test that showed nothing.** The first story, at 60 Hz with small inputs, counted verdicts, and had as many without the fix. It needs large inputs, and a count of those that kept their ticks: 69 of 128 in a second without the fix, and all with it.

**Still so.** A longer way beyond the first relay is learnt only when cutting the rate has proved futile. Clients of 0.4 and earlier keep the fault.

**Test.** `FarEntry.ItsDistanceIsNotTakenForAQueue`, and that seed.
