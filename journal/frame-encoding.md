# Getting two states into one frame

**Problem.** Every frame must give a player the head's view and the newest confirmed view, in at most 160 bytes on
average with header and tag. Skyline Brawl's view changes by about 83 bytes in three ticks, so two ordinary deltas do not
fit.

**Built and measured** with `tidewater-logic-cost --matches 150 --seconds 6`, on the player mix of `failover.toml`.
Bytes for each player and tick, headers and tags included:

| Traffic | Heads against the acknowledged frame (chosen) | Chained from confirmed state (5d1a415) |
|---|---|---|
| Ordinary | 116 | 175 |
| One player with 150 ms of jitter | 124 | 183 |
| One player 135 ms late | 134 | 259 |
| Five players 135 ms late | 190 | 262 |

*Chained* sends the confirmed view as a delta from the last acknowledged confirmed view, and the head as a delta from
that. Its baselines never change, which is tidy, but it describes every tick twice: once on the way to the head and again
when the tick is confirmed. The further the seal lags, the worse it gets. It also cost 2 to 14 µs more for each match and
tick in these single runs, on a busy machine.

The winner describes a tick once. The confirmed view is a delta against the frame in which that tick was the head, *which
the client need not have acknowledged*. With no correction that delta is empty; with one it is the few bytes of the late
player. A client that lost that frame skips one confirmed view. That is allowed, since confirmed ticks need only rise, and
events travel separately.

**What it costs elsewhere.** The guess was that lossy players would see clearly fewer confirmed views than under chaining.
They saw 8.96 for each ten frames against 8.97: nearly all the missing ones are ticks on which the seal did not move. The
authority keeps 32 views for each audience, 30 KB for Skyline Brawl.

**What went wrong.** The first version fell back to the *oldest* remembered frame when no head was at or before the
confirmed tick. After a takeover that is the epoch's first frame, for a dozen ticks in a row. A player who lost that one
frame saw no confirmed tick for 300 ms more, and the simulator (seed 283) reported a resume that took 1,023 ms. Such frames
now carry their own reference.

**The delta itself** is three levels of byte bitmaps, with no entropy coder. It is branch-free SSSE3 over 64-byte blocks,
and it relies on the game to keep unchanging bytes still.

## Slowed matches

Three seeds in 380,000 went a second without a confirmed tick. Their matches were sent a frame every third tick, the confirmed view
leaned on a frame that the player had lost, and so did the next ones. A slowed frame now leans only on the one that the player has
acknowledged, and otherwise on its own head.
