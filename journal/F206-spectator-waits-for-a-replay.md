# F206: a spectator of a dear game waits 9 s when its relay dies

**Found by** the independent test of the fixes to delivery. With a step of 3 ms and 4 events a tick, the wait was 8.6 to 9.3 s. Before the fix of F173 it was 2.2 s, and no event was lost.

**Cause.** That fix has the next relay replay 10 to 12 s whenever the ledger holds 1,024 events, and it shows nothing meanwhile.

**Fix, in part.** The replay was only a way to get the events back. A spool now copies them from its seat's ledger, and each key brings those of the last 10 s, up to 256 KiB (`RecentEvents`).
Such a key lacks nothing, so the newest is offered. In stories with 4 or 32 small events a tick the wait is 1.0 to 1.9 s, as with one. It was 8.1 to 9.1 s.

**Set aside.** Going back only as far as the first spectator needs. A second who needs more would get a gap, or the replay would have to start again and freeze the first.

**Left.** Where 10 s of events are larger, the relay still replays what the key lacks. The busiest game's would be 1.4 MB in every key, which a lossy trunk fetches at 32 KiB in 200 ms.
Beyond three quarters of their memory, spools keep no copies, and fall back on the replay too. At first I set that at half, but the past that nobody has asked for keeps them hovering just there.

**Cost.** In a game of over 100 events a second, keys are up to 256 KiB larger before compression. A spool holds up to 1.5 MB of copies. One more field in a key, which only trunks carry.

**Test.** `ManyEvents.KeepNoSpectatorWaitingForAReplay`, which waited 8.5 s before. Its check of the busiest game is expected to fail.
