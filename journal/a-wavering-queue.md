# A wavering queue cost players seconds (F1920)

**The problem.** In [the full region](tried-again-moves.md), 6,417 waits of over a second struck players on sound machines whose match was led from another sound machine.
That machine's tunnel dropped only 1.4% of its packets. Nobody had seen what turned that into a second.

## It was the queue, and not the loss

A probe in the simulator had one authority, three relays for standbys and two entry relays, 20 ms away, with 20 matches of six players. It counted, for each frame that was not sent, who refused it.
These are four seeds of 15 s each.

| At the authority | Waits of a second | The longest, ms |
|---|---|---|
| Outages of 20 ms on average, 5% of the time | 0 | 283 |
| Outages of 30 ms, 13% of the time, one way or both | 0 | 434 |
| An allowance of datagrams that is at times 70 to 100% of the traffic, with a buffer of 10 ms, which lost 3 to 6% | 0 | 749 |
| The same with a buffer of 300 ms | 0 | 920 |
| The first, and a delay of up to 100 ms that comes and goes | **30** | **2,617** |

So my first guess, loss, was wrong. A tunnel that waits for a core drops what it sends and queues what it receives, and the records count only the first.

Real relays showed it far more strongly. [A patch](tried/weather-on-the-backbone.patch) gives `fleet rehearse` such tunnels. Four machines on wires led 120 matches, with an away share of 0.6.
Each machine's queue moved between 0 and 120 ms, to a new value every 250 ms, and 2% was lost in bursts of 20 ms. There were 283 waits of a second in 30 s, and the longest was **24 s**.

A trace showed the trunk to the entry relay at its least rate, 16 kB a second, for some hundred players who needed hundreds of kB. Its window was open, and the link's own limit was not set.
A queue begins a trial, which sends less than last arrived. The queue goes by itself, and the rate resumes a little below where it was. The next queue comes before that has grown, so the next trial starts from less.
The controller excuses only a queue that stands still. Frames that are few also lean on old baselines, and were up to 1 kB.
Then the trunk shared its rate badly. A player who had been refused for 100 ms could run further ahead of it, but soon that was everybody, and the same matches always asked first.

## What changed

**A trunk's rate holds no player back for longer than 100 ms and the queue itself.** The window still applies. If the queue is the trunk's own, it grows until players wait long enough, so the rule limits itself.
It replaces the rule for overdue players, with its two constants and its timer for each player.

**A match whose trunks refused every frame keeps its place in the link's queue.** Before, it went to the back, and the link's 350 ms were waited again for each refusal.
By itself, on top of the first try below, this took the simulator's 29 waits to 14.

| Real relays, 80 matches for 20 s | Waits of a second, before | After | The longest, before | After |
|---|---|---|---|---|
| That weather | 149 | 6 | 17.5 s | 1.4 s |
| Queues of up to 70 ms, and standstills of up to 80 ms that drop what is sent | 99 | 13 | 11.2 s | 1.2 s |
| The same, with the day's other changes: two seeds | 83, 80 | 1, 0 | 5.7, 7.7 s | 1.35, 0.86 s |

Each is one run, two at a time on four shared cores. The first row still had the first try below beside the new rule. In the second row 12 of the 13 were in the second in which all matches ended, and a last tick's wait (F1851) was mended for the third.
Frames a second stayed at 25 to 33, and waits of 250 ms rose by 10 to 70%, since long waits became several short ones.

On 20 real machines the full region then had 2,353 such waits for 7,988, and the half-loaded one 678 for 30. Their hosts were 42 and 59% gray, against 27 and 20%, so neither pair is a comparison.

Real bottlenecks are served about as before. These are the simulator's, with 14 matches on four seeds of 6 s.

| | Frames a second | Waits of a second |
|---|---|---|
| The trunk carries half, with a buffer of 300 ms | 13.2, then 13.8 | 0, then 0 |
| The link carries half, with a buffer of 15 ms | 14.9, then 15.0 | 2, then 1 |
| The trunk carries half, with a buffer of 15 ms | 16.4, then 19.1 | 48, then 26 |
| It carries 30%, with a buffer of 100 ms | 4.5, then 4.0 | 52, then **65** |

The last two rows are bad either way (F1921). With the authority's line losing 20 or 35%, delayed, or choked, and all players behind entry relays, the three longest waits of 60 seeds were the same before and after.
`narrow-links` had only half its cores, with 60 matches. It missed a limit on one of three seeds before and on two after. The day's first build missed on one of two, and its last on both. None had a stall over 256 ms.

## What failed

[One patch](tried/trunk-rate-variants.patch) has all of these, each behind a variable of the environment, with the counters. It applies to 5782fb59.

| Try | What it gave |
|---|---|
| Letting players run ahead of the rate by a quarter of their wait, with no bound on the wait | Fair, but a fair share of 16 kB is still seconds: 282 waits on real relays |
| No rate for frames at all, and only the window | 43 frames a second and half the short waits, but half as many packets again. I did not try it on a narrow trunk, where only the window would bound the queue |
| A wait in proportion to the queue and the loss, in place of the 100 ms | 32 frames a second for 31. With the next, 9 for 12 on a narrow trunk |
| Taking the trunk's queue out of each player's own round trips | 27 for 25. Twice the short waits on a narrow trunk, where the players' controllers had been helping |
| Bounding the link's 350 ms by its queue in the same way | Fewer waits in one simulated weather, more in another, and nothing on real relays, whose wired players overrule the trunks' evidence |
| Lifting the rate if the queue returns below 70% of the first trial's level, or lowering that level by only 5% a trial | 33 and 31 frames a second, for 31. The trunk is nearly always in a trial |

**Nothing here sends fewer packets.** In the simulator, frames fell to a fifth while packets fell by only a fifth.

## The moves for `line`

No rule changed. In the half-loaded region, 347 of the moves left one machine in five seconds, in which its tunnel dropped up to 9% a second and hundreds of players waited 400 to 800 ms.
Its probes called its line ailing at some time in that run, though the lab, which sees only stalls and theft, called it sound. So those moves followed real harm. The heirs' side of the records does not show which rule let them go.

On the real relays above, every flight that I printed went through one door of 89bc020e. The line read 4 to 6% of loss, had been steady within ten seconds, and so counted as broken. One player had waited for about 300 to 350 ms, and the heir was as unsteady.
Two pulses in a row are enough for that, so one standstill of a tunnel opens it. It shuts ten seconds after the weather begins.

| Try | Flights |
|---|---|
| As it is: two seeds, several runs | 0 to 10, and 16 to 24 |
| Counting a run of lost pulses as at most two | 10, on the second seed. With at most three, 3 for 5 on 32 simulated seeds |
| Counting a player's wait only while a frame of ours is unanswered, so that our own skipping is no evidence | 19 and 12 |

Neither stands out from the spread, and F1831 has no time to spare, so neither was kept. Reading 89bc020e and 68711532 found no wrong answer and no loop: the second needs the probes to change their verdict on both machines before a match can return.
One oddity is older. A pinned match on a congested link leaves for an unsteady heir after a player's wait of 600 ms, but for a steady heir only if its log is stuck.
