# The preferred relay, tried by somebody else

This reviews [the return to a preferred relay](the-preferred-relay.md), the shorter wait for a second standby, and the two changes of [F1861](F1861-a-ticket-that-a-standby-had-not-heard-of.md).

## Did the return spoil the regions?

A [region at half load](the-launch-at-0.8.0.md) had 274 slow resumptions, 743 `placement` moves to gray machines, and one relay that led 1,213 matches where the mean was 240.
I joined every change of authority in the summaries with its cause, the relay that the match preferred, and the machines' gray spells. **The return did none of that harm, and I reverted nothing.**

- **The 1,213** were on Amsterdam's only machine that was never gray, while 8 to 15 of the 20 were. It led 687 before any fault. In the next 150 s it took 508 matches that fled trouble, 203 by takeovers and 87 by placement, while placement took 364 away.
  Matches gather on whatever is sound, up to its room. A takeover heeds no room at all.
- **Of the 274,** 269 followed the kill of Frankfurt, and 165 were of one relay, which led 640. It was the only mostly sound one of six there, and had founded 338 of those for its mates. One of the 640 had come by a return.
  Two heirs took 573 and 256 of the site's matches, and had 250 of the 298 gaps of over a second.
- **Moves to gray machines** are as old as placement: a relay knows whether it is ailing, which is less than gray, and at most a third may be. None of the 866 returns took a second. Within 30 s, 92 were followed by another move, as were 491 of the 1,712 other placements. Many returns came late in the run, which flatters them.
- **The limit of 82%** is not cleared by these records, only unlikely. Frankfurt's matches were not founded by a margin of a few points, but heirs were later booked to it and then collapsed when their hosts stalled. It was lowered to 76% for other reasons.

The two builds then ran in turn on one set of machines, once each. One summary of the older build is missing.

| Half load | Without the return | With it |
|---|---|---|
| Gray machine-seconds | 32% | 31% |
| Slow resumptions | 0 | 0 |
| Most led by one relay | 676 | 686 |
| `placement` moves to gray machines | 796 | 1,113 |
| Waits of a second on sound machines; needless moves | 2; 2 | 48; 26 |
| Takeovers outside the site's kill | 590 | 1,926 |
| Of those, within 30 s of a placement | 1 | 0 |
| Players of matches led from another machine | 35% | 33% |

The second run's further takeovers came in bursts of 70 to 330 from single machines, and 1,603 were of matches that had never moved. So they are not the return's. But these two runs show little gain from it either.

## What I found

**F1907: an ailing relay seldom founds its captive players' matches.** It advertises no room, so it is asked only if no mate at its site has any. The rule was tried with one relay at each site, and the launch has two or more.
That is why one relay founded 338 of its mates' matches. I left it: asking it first would found hundreds on gray machines, which only a region can judge.

**F1908: a relay that keeps stopping gets its matches back each time.** With eight stops of 1.5 s, 15 s apart, a simulated match moves 16 times. Without the return it moves twice, and stays with a mate.
On real relays five stops, 8 s apart, cost about 125 ms each to the matches that had returned. Giving up on such a relay would leave players who come by its machine behind two trunks for good, so I changed nothing.

**F1905: a revoked ticket could erase its successor's unlinked inputs.** A standby keeps linked inputs of any ticket, and the first of a new connection erased all others, as did a high `first_open`. The newcomer would have lost those ticks in a takeover.
This is older than F1861. I found it by reading, and showed it in a unit test. An earlier ticket now erases nothing of a later one.

**F1906: the fairness check excused the first two seconds of every match,** where a relay charges from the first tick. It no longer does.
Its margin after a failover is the least that diaries allow, since they do not tell the length of the pause. Both planted fairness rules were caught within 50 seeds.

## What held

Six machines on wires ran 60 matches. A joined relay was dead for 85 s, which is longer than the mesh remembers it, another drained for 15 s, and a third was stopped five times.
All 30 of their matches came back, each by one move, within 11 s of the relay's return. In the simulator, matches that mates founded while the preferred relay was crowded came to it by one move. I did not try removing it from the mesh file.

On three real relays I reissued or kicked a ticket in 18 matches, and killed the authority up to 300 ms later, mostly with one standby stopped meanwhile.
Every old ticket was told that it was revoked, and got no frame when it tried again. Every new one played at 60 frames a second, and every result was `checked`.

The shorter wait cannot make a result `checked` that one other seat has not replayed whole and agreed with, outcome included. That was always the condition. I judged this by reading alone.
A second standby that would dissent 250 ms to 1 s later is no longer heard, so such a result is `checked` where it was `diverged`. That needs a game that is not deterministic, and two seats of three that agree.
