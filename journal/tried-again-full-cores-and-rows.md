# Trying full cores and players' rows again

A test of [the scheduler and limits](keeping-time-on-a-full-core.md), [F343's fix](F343-a-shard-starves-its-receiver.md) and [rows](one-row-for-each-player.md), on real relays over sockets.
It had four cores of a busy virtual machine, so many runs were void and their timings are only a guide. *Before* is 5e179ca9.

No input or result was lost, and no relay crashed.

## Rows, and batches of the cipher

| Tried | Outcome |
|---|---|
| `tidewater-audit --entries --matches 16`, seed 1591, with 0.7.0's client library | Every check held, over 393,740 applied inputs |
| 20 players, half on 0.7.0's library. Each datagram followed a corrupt copy, one with another number, one with a neighbour's link and a short one, and was repeated 2 or 70 times. Then the authority was killed | In 5 s: 6,131 taken, 23,756 bad, 20,578 duplicates. Both matches were saved, and the six players looked at had 694 or 697 inputs applied in 701 ticks |
| Skyline Brawl with second links, rejoins, commands, stalls of 1.5 s, 340 ms round trips, 60 kbit/s and spectators, through a kill, an isolation and a pause | Alike before and after. Both builds were convicted of resuming late. Those read were the stalled and the thin players, whose lines cannot meet the second |
| Crates and Breach with second links, rejoins, an MTU of 576, shallow buffers and spectators, through a kill and an isolation | No violation. Each kind of player had within 5% of the frames that it had before |
| Three scripts of earlier bugs about pauses and takeovers, and F632's | All hold |

Reading found nothing: every staged frame is sealed before its link can close, a number counts as seen only once it is authentic, and whatever holds a frame back sets `needs_care`.

## Full cores

| Tried | Before | After |
|---|---|---|
| A heavy game (steps of 300 µs), over-asked, three relays on a core each, the busiest killed. Live matches; on time, % | 42, 44; 100, 100 | 45, 51; 99.98, 99.96 |
| One core's worth of rewinds and more. Wired frames a second; the late players' inputs on their tick, % | 38.8, 38.5; 91, 93 | 38.9, 36.8; 88, 90 |
| The leading relay stopped for 35 ms in each 100, as by a quota. Frames a second; takeovers | 48.8; 0 | 49.2; 0 |
| The demo on two cores | | No violation, all saved |
| In a PID namespace | | It plays, at nice -3. Nothing said why, so a relay now logs `kernel_threads_hidden` |

[F1590](F1590-thinning-outlives-its-cause.md) was reproduced in a story and mended.

**F1591, not mended.** With that heavy game, four relays and the bots on two cores had 47 to 92% of frames on time in five runs, against 94 to 97% in three before.
With only one relay beside the bots it was 96 to 99% against 98 to 99.9, and the bots ran 230 to 340 ms late at p99, against 25 to 106. With a core each it vanished.
So a relay in real time now leaves less to whatever shares its core. The higher heavy limit and more replay are the suspects. These builds were from before 7e16a7ed, which gives replay up sooner.

## Changed tests

| Test | Verdict |
|---|---|
| `reserve_test`, heavy matches | As strict. Its bound is 4 points over the heavy limit, and was 11 |
| `reserve_test`, matches that get dearer | The same 3 points over the limit, which moved. So it allows 87%, where it allowed 77 |
| `shard_heap_test` | As strict: another point on the same slope |
| `deafness_test`, and `precedence_test`'s three | They went with the mechanism. The new ones allow no real time at all beside a receiver |
| `house_test` | Stricter |
| `event_feed_test` | The same assertion, but the test now keeps `unanswered_since` itself, so it no longer covers that rule |
| `frame_streams_test` | Only signatures changed |

## Not tried

AF_XDP, a real control group's quota, and a full house of light matches. Nor a relay with only `RLIMIT_RTPRIO`, since this machine refuses to raise it, though an unprivileged user can read the kernel threads' clocks.
The unevenness of a half-full mesh was neither measured nor mended.
