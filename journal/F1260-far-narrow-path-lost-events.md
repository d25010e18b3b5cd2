# F1260: a far client on a narrow path got no events

**Found by** a tester, on real relays. At a round trip of 450 ms or more, on a path that drops datagrams over 900 bytes, 19 of 48 spectators had no event for 15 s or more.
Of 18 who missed 2 s across the end, none was ever closed. Of 12 late players, 4 lost events. For spectators it was a regression from 0.6.0, brought by [F912](F912-last-events-lost.md).

**Cause.** With a backlog every batch is full and is dropped, so only the stream's probes arrive. Each receipt then takes two round trips and 150 ms.
The stream took a second with no receipt for an outage, whose losses say nothing of the path. So it never judged a loss, and never tried smaller datagrams.

**Fix.** An outage takes probes too. If a receipt is for a probe, and no earlier probe is missing, its losses are judged however long it took.

**What failed.** A stream's first receipt had always counted as the end of an outage. Leaving that so cost far clients up to 6 s more, and 1 of 12 late players still lost events.
Judging it for everybody took the story of [F1144](F1144-events-outgrow-a-narrow-path.md) from 605 frames to 423, probably since the stream gives the events back to the frames sooner.
So it is judged only at a round trip of 150 ms or more. That exception can go once F1144 is fixed.

**The same kind.** The other fixed times of `EventStream`, `EventFloor` and `EventFeed` were read. `EventFloor` uses the same second, but only to put off resting, which favours events.
`kVainFor` can bring the least size too soon beyond a round trip of 1 s, and larger sizes are tried again. `kEventsIdleMax` is for clients without receipts, as in 0.6.0. None was changed. The frames' times were not examined.

**Tests.** `FarEvents.F1260*`. Their cases were seen to fail before: no spectator closed within 40 s, and the player took 33 s.
On real relays, the tester's scripts now pass: 8 of 8 close whole within 8 s, and 16 spectators wait at most 4 s for an event. Of 40 late clients at 450 to 1,000 ms and 400 to 900 bytes, none had a gap.

**Cost.** An outage so short that it takes no probe now counts as loss at long round trips, as it does at short ones.

**Left.** Each smaller size takes several round trips to find. At 400 bytes and 700 ms or more, a late spectator waits over 9 s for its first event.
