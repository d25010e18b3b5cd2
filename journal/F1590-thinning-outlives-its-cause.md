# F1590: thinning outlives its cause

**Problem.** In [full houses](keeping-time-on-a-full-core.md), a shard that had once slowed its matches kept 40% of frames late for seconds, where its scheduler alone had 7 to 10% late.

**Cause.** Slowing began above 93% busy with a fifth of frames late, but ended only when the shard would be under 90% without it. So any spike left a shard in between slowed for good.
And the frames that slowing skips count as late, so it supplied its own evidence.

**Fix.** Slowing lasts only while the shard would be over 98% busy without it, and lateness is not weighed meanwhile. If the first period without it is as bad as before, it resumes at once. If not, it needs its half second again.

A story has one match, a steady load of reading at 10 µs a datagram, and a spike to 101% for a second. Frames a second, from 1.2 s after the spike:

| Busy afterwards, % | Before | After |
|---|---|---|
| 90 | 61 | 60 |
| 91 | 45 | 61 |
| 92 | 20 | 59 |
| 93 | 20 | 60 |
| 95 | 20 | 39 |
| 97 | 20 | 40 |

`Overload.F1590NorOneThatIsNearlyFull` is the third row. From 95% the shard slows by fits and starts, since reading alone makes most frames late there.

**Cost.** None showed in a lasting overload on real relays: 20 matches with steps of 170 µs and a player in ten 135 ms late, two runs each on a busy virtual machine. Wired players got 38.6 and 38.0 frames a second before, and 38.9 and 36.8 after.

**Not shown.** The full house on AF_XDP was not run again. The 98% was taken from that run's figures, and no other value was tried. What a shard would need without slowing is an estimate, from a fixed price for each frame.
