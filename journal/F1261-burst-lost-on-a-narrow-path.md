# F1261: one burst of events was lost on a narrow path, though frames kept coming

**Found by** a tester, on real relays, with no fault. About 170 ms away, on a path that drops datagrams over 560 or 900 bytes, 4 to 7 of 32 players lost most of one burst of 25 to 31 events,
or waited up to 43 s for a confirmed state. 0.6.0 fails too, with 5 of 32.

**Cause.** Beyond 100 ms, only every second frame carries the batch. Those were dropped, and the bare frames between them were acknowledged. The feed counted as stalled only when no frame was acknowledged,
so the batch never shrank. With 32 events or fewer owed, no stream began either.

**Fix.** It also counts as stalled when frames have offered events for as long, a round trip and 360 ms, and none of those has been acknowledged. The small batch that follows arrives.

**Test.** `EventFeed.F1261*`, seen to fail without the fix. No story shows it, since the simulator's game cannot emit one burst.
On real relays, 7 of 32 failed before. After, none of 32 did at 560 bytes, at 900, or with the library of 0.6.0, and none waited over 1.1 s for a confirmed state.

**Cost.** A time for each player. A client that acknowledges no events for some other reason gets small batches until it does.

**Left.** The frames themselves can still be too large: see [F1144](F1144-events-outgrow-a-narrow-path.md).
