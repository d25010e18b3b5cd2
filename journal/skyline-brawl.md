# Making Skyline Brawl lean without making it small

**Problem.** Density is measured on this game, so it may never be slimmed. Its step runs about six times per tick
across a mesh, and its view's delta is most of every frame. The aims: a step well under 1 us, and at most 95 bytes
against a baseline three or four ticks old.

All figures are from ten minutes of ten bots that see the match four ticks late, on a virtual Xeon. On average 8.1
players are alive and 12.4 bolts in flight; each bot fires 4.5 times a second, and somebody dies every 1.1 s.

## The view

The other layouts were measured by rewriting the recorded views, so there is no commit of them.

| Mean delta in bytes, by the baseline's age in ticks | 1 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|
| **Bolts as origin, velocity and birth tick; timers as their last tick** | 61 | 83 | 92 | 111 | 146 |
| Bolts as positions | 107 | 136 | 145 | | |
| Timers as countdowns | 90 | 111 | 121 | | |

Bolts take slots round a ring, so those born together share a block's bitmap, and one dies by a bit in a mask.
A player's position, velocity and aim are exactly one 8-byte word of the delta. Velocity is there because
prediction needs it under inertia; aim keeps all 16 bits. Each further tick of age costs 9 bytes, so a player far
from the relay pays noticeably more.

The view is the first member of the state, and `view` is one copy of 904 bytes. The state is 1,840 bytes, of which
640 are the 16 ticks of positions for lag compensation. A `static_assert` proves that it has no padding.

## The step

| Finding what a bolt hits | ns per step, best of five, in three runs |
|---|---|
| **Masks of the players near each row and column** | 410 (disturbed), 293, 293 |
| Every bolt against every living enemy | 369, 370, 368 |

The gain is a fifth, less than expected: with a dozen bolts there are only some 50 pairs. It stays because it is
20 lines and serves pickups too. Walls are a bit per tile, so a test is two loads.

A bot's turn costs 50 ns, because it looks for walls and targets only twice a second: 25,000 bots take 8% of a
core. An input is 4 bytes, of which 1.9 change on average. The screen's lag is sent only with a rail shot; it
would otherwise jitter, and drag the whole input into every prefix.

## Backdating

Rollback lets a player hold an input back for 150 ms and still have it applied at its tick. Lag compensation on top
would let the shot reach 150 ms further into the past than an honest one. Subtracting the lateness from the rewind
would stop that, but would spoil the aim of every honest player on a jittery link. So the *sum* is bounded, at 16
ticks, and an honest shot inside it is exact. What remains is hindsight (firing only once it is known to pay),
which is priced: 3 damage for each late tick after the third.
