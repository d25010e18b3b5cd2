# When a client sends its inputs

**Problem.** An input sent early is lag for its player. One sent late costs the whole match a rewind, and every
player a correction. The client must pick the moment knowing only how early some of its inputs arrived.

Figures marked *scripted* come from the client's test mesh (`tests/client`, simulated time, 60 seeds of 40 s, the links
of `evening.toml`). Those marked *trial* are single runs of `evening.toml` cut to 60 matches and 20 s, on a 32-core Xeon with a
load average of 45 to 60, so their tails are worse than a quiet machine's.

## Steer by deadlines, not by error

The usual controller adds a share of (wanted lead - reported lead) to the clock. Its reports describe inputs sent a round
trip ago, so it corrects one error several times, and after a stall it overshoots. It was not built. Instead each report
gives `sent + lead`, the latest that the input could have left, which does not depend on when it did leave. The clock is a
median of 64 such deadlines, less a margin. There is no loop, and so no gain to tune.

A median needs half a second to move. Three reports in a row that are over 40 ms early, or ten that late, restart it: noise can
delay many datagrams but cannot hurry any. Frames are a second source, for a clock that stood still and a player who submits nothing.

## The margin: lag against rewinds

Every player given one fixed median lead (`fixed_lead_us`), against each choosing its own. *Trial:*

| Median lead, ms | Ticks rewound | Steps a tick | Wired submit to confirmation, extra, p50 ms |
|---|---|---|---|
| 0 for all | 99.1% | 2.27 | 27.7 |
| 4 | 79.5% | 1.91 | 30.4 |
| 10 | 30.9% | 1.38 | 22.0 |
| 20 | 6.9% | 1.11 | 30.4 |
| 30 | 1.6% | 1.05 | 40.2 |
| Own, first version: wired 4, Wi-Fi 9, mobile 21 | 9.3% | 1.15 | 14.9 |
| **Own, now: wired 4, Wi-Fi 8, mobile 26** | **7.1%** | **1.12** | **14.3** |

The runs at 0, at 20 and the last had takeovers that no fault caused, when the machine stalled. A fixed 20 ms buys the same few rewinds
for 16 ms more lag on every wired player. And less lead is not less lag: with none, a tick cannot be sealed early, so it is confirmed later.

*Scripted*, the share of a player's inputs that come late:

| Median lead, ms | 0 | 2 | 4 | 8 | 12 | 20 | 28 | Own |
|---|---|---|---|---|---|---|---|---|
| Wired | 60% | 0.04% | 0.04% | 0.04% | 0.04% | 0 | 0 | 0.04% at 2.9 ms |
| Wi-Fi | 61% | 45% | 26% | 1.0% | 0.9% | 0.6% | 0.4% | 1.1% at 7.3 ms |
| Mobile | 67% | 61% | 53% | 38% | 26% | 7.3% | 2.3% | 3.3% at 25.5 ms |

Each has a knee at half its jitter; what is left past it is loss and stalls. So the margin is 2 ms plus the distance from the median to the
5th percentile, capped at 28 ms. With 150 ms of jitter the cap holds, and 41% are late.

## Wrong guesses

**The reports are a fair sample.** They are not. A frame reports only the newest input, and when delays differ by more than a tick the
slowest datagrams are overtaken and never reported. Mobile players aimed at 5% late and got 10% (at 18.7 ms). Counting jitter beyond half a tick
twice (3e06941) gave 3.3%, and changed nothing for the others.

**A game's delay in asking is noise.** A game that polls stamps up to a frame late, which the first version covered with a running 97th
percentile. With vsync at the tick rate the phase is locked, and there that figure does feed on its own output: it sank until a send slipped to
the next frame, rose, and sank again, and 3.3% of a wired player's inputs were late. A delay that an ordinary frame explains now counts in full at
once (672f4a1): 0.8%. At 144 fps 0.04% are late with a lead of 6 ms; at 30 fps 1.7% (0.9% before) with 26 ms.

The price shows on a starved machine: bots that were seconds late drove the median lead of wired players to 26 ms.
