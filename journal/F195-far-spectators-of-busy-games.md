# F195: the busiest game outruns a far spectator

**Found by** a story that followed a lead from the test of the spectators.

**How it shows.** With 32 events of 64 bytes a tick and no fault, a spectator keeps up at a round trip of 300 ms at 60 Hz, and of 100 ms at 128 Hz. At 400 and 200 ms it gets four fifths and two thirds of the events, and `GAP`s for the rest.

**Cause.** One large scene of at most 60 KB is on its way at a time, since a spectator takes a batch that begins past what it has for a gap.

**Not fixed.** Larger scenes cannot be had, as a message has at most 64 pieces. Two at a time would make a false gap of every loss, in released libraries too. Spectators need what players were given for
[F36](F36-events-a-round-trip.md): events apart from the scenes, asked for by a new message. That was not tried.

**Test.** `BusyGames.EvenTheBusiestIsFollowedFromAfar` is expected to fail.

**Fixed since** by [a stream with receipts](event-streams.md). The test that was expected to fail now passes.
