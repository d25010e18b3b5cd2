# A hung game outlasts its thread's support

A call into a game that hangs is ended after 50 ms, and holds its thread for 60 to 70 ms. In 0.2.1 that was less than the
shortest lease. Support now lasts a round trip and 60 ms from the last pulse, which may be 18 ms old when the hang begins.

## Measured

In the simulator: three sites with one thread each, one match of two players, and the authority paused at 20 different phases.
A pause stands in for the hang, so the hung match itself, which may hang again on its successor, is not in these figures. No
real mesh was measured. Each cell is the takeovers in 20 runs. No promise was broken in any.

| Round trip to the nearest standby | 50 ms | 60 ms | 65 ms | 70 ms |
|---|---|---|---|---|
| 1 ms | 10 | 19 | 20 | 20 |
| 8 ms | 0 | 10 | 16 | 20 |
| 16 ms | 0 | 0 | 8 | 14 |
| 32 ms | 0 | 0 | 0 | 0 |

A takeover made the players' pause 100 to 142 ms at worst, where riding it out costs under 100 ms. The worst of all was 184 ms,
after a 50 ms pause at 1 ms.

## Options, none of them built

- **End a call sooner.** At 1 ms even 50 ms is too long, so the limit would have to be about 25 ms. That convicts slow but sound
  games that 0.2.1 ran.
- **A margin of about 90 ms.** Every silent death would cost 30 ms more, to save a few tens of milliseconds when a game breaks.
- **Pulse from the watchdog's thread during a game's call.** This is the real cure, but the trunk's cipher and the promises of
  support belong to the shard's thread alone, and a mistake there breaks the lease.

The cost is bounded and no input is lost, so `docs/games.md` states it, and the third option remains open.
