# A hung game outlasts its thread's support

A call into a game that hangs is ended after 50 ms, and holds its thread for 60 to 70 ms. In 0.2.1 that was less than the
shortest lease. Support now lasts a round trip and 60 ms from the last pulse, which may be 18 ms old when the hang begins.

## Before the cure

In the simulator: three sites with one thread each, one match of two players, and the authority paused at 20 different phases.
A pause stands in for the hang, so the hung match itself, which may hang again on its successor, is not in these figures.
Each cell is the takeovers in 20 runs. No promise was broken in any.

| Round trip to the nearest standby | 50 ms | 60 ms | 65 ms | 70 ms |
|---|---|---|---|---|
| 1 ms | 10 | 19 | 20 | 20 |
| 8 ms | 0 | 10 | 16 | 20 |
| 16 ms | 0 | 0 | 8 | 14 |
| 32 ms | 0 | 0 | 0 | 0 |

A takeover made the players' pause 100 to 142 ms at worst, where riding it out costs under 100 ms. The worst of all was 184 ms,
after a 50 ms pause at 1 ms.

## Options

| Option | |
|---|---|
| End a call sooner | At 1 ms even 50 ms is too long, so the limit would be about 25 ms. That convicts slow but sound games that 0.2.1 ran |
| A margin of about 90 ms | Every silent death would cost 30 ms more |
| Pulse from the watchdog's thread | The trunk's cipher and the promises of support belong to the shard's thread, and a mistake there breaks the lease |
| Pulse from the signal handler | It is the right thread, but the game may be inside `malloc` |
| Vouch from the watchdog's thread (built) | See below |

I had taken it that a pulse was needed. But a standby extends its support on any authentic datagram, and its own pulses then extend
the authority's lease. So the other thread need promise nothing, and shares nothing with the shard but a list of peers. It writes as
the watcher does, with a key of its own for each word. It speaks five times for one call and no more, so a thread that is stuck for any
other reason is still replaced. The model needed no change, since it lets support last for any time.

## After

`Support.OutlastsAGameThatHangs` has no takeover in 60 runs, at 1, 8 and 16 ms. On real processes, 60 matches on London, Amsterdam and
Paris played a game that hung now and then. Three runs of 12 s had 6, 14 and 7 takeovers before, and none after.
