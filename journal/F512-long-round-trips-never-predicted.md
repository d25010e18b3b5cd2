# F512: on a long round trip, a client never came to predict the whole world

**How it showed.** On real relays, ten players changed their inputs on every tick and sent frequent commands. At 360 ms and 60 Hz, or 240 ms and 128 Hz, clients played by views,
and got twice their bytes. A story with inputs of 16 bytes showed the same.

**Three causes.**

1. A client's first steps begin a round trip or more behind the head, and none is acknowledged for another. A frame had views again once its steps passed 4,800 bytes.
2. The client reports until the first steps reach it. Each such report made the authority forget the frames under way, and no frame leant on another until one was acknowledged.
   So every frame of that time was a full one, and some clients never got past it.
3. Missed ticks travel at the pace of the congestion window, which follows what views have needed. With small views, new ticks come faster than that.

The first two are mended. A report that says nothing new, before any steps are acknowledged, leaves the frames under way alone, and frames may lean on those from the start.
While nothing is lost or overdue, steps of up to three round trips may be as large as a view. A lossy, full or stalled path keeps its old limits.

**What each gains,** in the story: the share of turns that were predicted, and kB a second down. Views took 7 to 27.

| Hz, input bytes, round trip | Before | A limit three times as large | Leaning from the start | As built |
|---|---|---|---|---|
| 60, 16, 160 ms | 100%, 144 | 100%, 54 | 100%, 53 | 100%, 53 |
| 60, 16, 360 ms | 0%, 17 | 100%, 56 | 0%, 17 | 100%, 55 |
| 128, 2, 360 ms | 100%, 89 | 100%, 89 | 100%, 29 | 100%, 29 |
| 128, 16, 160 ms | 36%, 50 | 100%, 179 | 100%, 113 | 100%, 179 |
| 128, 16, 240 ms | 0%, 35 | 100%, 426 | 0%, 35 | 100%, 142 |
| 128, 16, 360 ms | 0%, 30 | 0%, 30 | 0%, 30 | **0%**, 30 |

On real relays, in one run each of 22 s from the match's start. No state differed.

| Hz, round trip | Before | After | Longest gap, before and after |
|---|---|---|---|
| 60, 120 ms | 97%, 33 | 96%, 28 | 152, 147 ms |
| 60, 240 ms | 95%, 55 | 95%, 45 | 205, 232 ms |
| 60, 360 ms | 7%, 17 | 85%, 34 | 235, **349** ms |
| 128, 120 ms | 97%, 114 | 97%, 85 | 160, 159 ms |
| 128, 240 ms | 0%, 30 | 91%, 92 | 176, 170 ms |
| 128, 360 ms | 0%, 26 | **27%**, 42 | 168, **380** ms |

**What failed.** Sending a state in place of missed ticks that are larger did not cure the third cause in the story, and was taken out. That cause stays, with an expected failure.
It and F475 both need a parcel to find its own pace.

**A changed check.** Seed 65 of `--world` then failed for its traffic 8 s after the last fault. The simulator was still making one client's game step wrongly now and then, after which
a client rests on views by design. That is a fault, so it now ends with the others. A client that always differs goes on doing so.

**Since [F475](F475-state-never-fetched.md)** a parcel has a least pace, and the test that was expected to fail passes.
