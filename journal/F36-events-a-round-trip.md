# F36: a player got 32 events in each round trip

**Found by** the independent test of the clients (`events-lost-at-the-end`, `low-frame-rate-loses-events`).

**How it showed.** With no fault, a player 120 ms away in a game of 6 events a tick closed without the last few hundred. At ten frames a
second, a game of 8 a tick gave a fifth of its events as gaps.

**Cause.** A frame carried at most 32 events, always counted from the last that was acknowledged. The ledger kept 1,024, whoever still
lacked them. Spectators had the same mistake, with 64 events for each Watch.

**Fix.**

- A client whose frames are full of events sends `EventsApart`. It then gets each event once, in `Events` messages beside the frames, holds those
  that are past a hole, and is sent again whatever it has not acknowledged a round trip later (`session/event_feed.cpp`). The bytes count against the
  path's controller, so on a full line frames give way.
- Released clients and spectators get one large batch at a time, which doubles while it arrives and halves when it does not (`LargeBatches`).
- The log says how far every present player has heard (`entry::Heard`), and each seat keeps the events from there on for the whole 10 s.

**Ideas that I dropped, before writing them.** A sliding window inside frames is the obvious fix, but a released client reads a batch that begins
past its `next_event` as a gap, so one lost frame would have become a false `GAP`. Large batches for everybody fail under loss, since a frame is lost
with any of its pieces. Keeping the backlog only in the authority's memory fails at a takeover, which seals up to 52 ticks in one record.

**Mistakes in my first version.** A player whose join took over half a second still began with a gap, so a match now waits 10 s for those who have never joined. And full-size
`Events` could be lost for good on a narrow path, since the small frames beside them gave the client no cause to ask for less. They now shrink when repeats do not help. Shrinking after one vain repeat was too soon:
at 8% loss the batches stayed tiny, and the player fell 10 s behind.

**Costs.** Two optional messages. A log entry for every 512 events. While a present player lags, each seat keeps up to 10 s of events, which is
about 6 MB for the busiest game at 128 Hz; a snapshot takes the last 8,192. A released client, or a spectator, gets at most 60 KB of events in a round trip.

**Tests.** `tests/stories/many_events_test.cpp`. All failed before, but for the one with a narrow path, which I added later for the mistake above.
