# Slow machines, tried again

A second look at [F1471](F1471-the-first-second-of-a-slow-machine.md) and at [flight as evidence](F632-one-verdict-on-a-slow-machine.md). Real runs had four cores of a shared machine.

## F1615: matches fled busy machines

**The problem.** A region on 20 real machines had 6,236 `line` handoffs between machines that it called sound. Those were 85% busy, and their tunnels ran on the same cores.
The relays that handed off most also dropped most packets (1,777 handoffs at 270 drops a second, 167 at 3). Two thirds of all changes of authority came in seconds in which one relay lost 20 or more.

**A story with that shape.** Twelve matches each have a player with 150 ms of jitter. Their relay stalls for 20 to 70 ms three times a second, and for one second its packets are 35 to 70 ms late each way.
One waiting player and a poor line are reason to leave, so it all turns on whether the line counts as poor. Three rules had been dropped for F1471. Each was put back by itself, on one seed:

| Put back | Matches that fled, of 12 | With stalls of up to 40 ms |
|---|---|---|
| Nothing | 11 | 11 |
| `Exodus`, and the veto for a lagging thread | 9 | 8 |
| A delay of up to twice the longest stall is put down to the stall | 0 | 5 |
| All three | 0 | 5 |

On eight seeds 54 matches fled with none of them, and 3 with all, the third yielding at 250 ms. The veto alone changed nothing in any simulated run. It is back because it was there before, and costs nothing.
`Exodus` alone kept 4 of 24 where two links dipped to 60%.

**The fix.** All three are back, and yield only to a long queue: 250 ms for the ration and the veto, and the rewind window for the excuse of stalls.

**Cost.** The first two cost `AFullCell`'s first wait under 20 ms on three seeds. With the third at 250 ms it rose from 399-781 to 506-884 ms on eight, so that one yields at 150.
With two slow machines among eight, some match was taken over on 3 seeds of 4, where a story had allowed 2.

**Wrong guess.** That full links hand matches round. With every link near its limit none moved for its line, since heirs say that they are full.

**Left.** With packets 70 to 140 ms late each way, nearly all matches flee under any of these rules. The region has not been run again, so how much of its 6,236 this explains is not known.

## F1612: a named relay pulled its matches back

Rehearsals with no fault had `way_in` handoffs, and only where matches had been refused. On wires a ticket names the machine's own relay beside its entry relay.
A client opens that one first, and kept it as a detour when another relay led, since no entry relay was 6 ms better. The authority saw everybody come by one standby, and handed it the match, even a pinned one.
The client now leaves such a relay for an entry relay. Older clients still stay.

## F1613: a full mesh did not take a recovered relay back

A simulated dip of 400 ms moves every match of a relay away and home. One of 700 ms makes the relay ailing, for a minute. No wait was over 660 ms.
That minute was to end early if most neighbours were pressed. But a relay refuses matches long before it is pressed, since it keeps a reserve, so in a mesh that refused every match it did not.
Neighbours with no room now count. Only a first quarantine ends early, or a link that stays narrow would be filled and fled by turns. Such a link in a full mesh moves its matches three times.

## F1614: a route that grows by 170 ms thins frames (open)

One site's trunks grew longer, with 15 simulated matches, for 40 s. Each row is one seed.

| | Least frames a second of any player, in 5 s | Longest wait, ms |
|---|---|---|
| 170 ms, before F1471's changes | 27, and 53 or more after 25 s | 424 |
| 170 ms, after them | 9, in the last 5 s | 433 |
| 300 ms, either | 57 | under 180 |

No relay was ailing. Matches go home to that site within seconds, and the likely cause is that its relay takes the delay for a queue. It was not traced.

## On real relays

These were before the three fixes. Each is one run, and all held `gray-machine`'s terms.

| Case | First wait, ms | Waits of a second on the slow machine's wires | The longest of those, ms |
|---|---|---|---|
| Wires, before F1471's changes | 919 | 165 | 7,244 |
| Wires | 581 | 66 | 7,163 |
| Network | 879 | | |
| Network, only stolen time | 0 | | |

So this pair does not show F1610 to be new. Two runs at once on these cores did not set up.

`narrow-links` with a dip and 80 matches missed on both builds, but compilers shared its cores and bots were up to 0.4 s late. Later traffic was 1.247 times the steady, against 1.15 before (F1611).
No relay was ailing, so a quarantine is not the cause.

After these fixes, one run of `gray-machine` on wires had the slow machine's own players wait 12,814 ms, against 7,163 before them. One run each cannot say whether the fixes did that.
