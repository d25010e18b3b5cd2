# Where a failover's time goes

**The sum.** With seats 10 ms apart a takeover measures about 195 ms at the players: the last record's trip (5), the lease
(150), a vote (12), the first record's commit (12), and timers and the players' own paths. The lease is fixed by the
design, so only the rest can be worked on.

| Change | Why | Effect |
|---|---|---|
| The pre-vote runs inside the lease | It promises nothing, so it need not wait | One round trip |
| It starts after 100 ms of silence, not 50 ms before the lease ends | With standbys 150 ms apart the lease is 275 ms, and 50 ms hid a third of the round trip | A scripted takeover that had reached 1,080 ms is back under a second |
| An authority that hears no majority resigns aloud (it now waives its lease instead: `overload.md`) | The design had it stop asking for a lease after some silence; the standbys then wait that silence plus a lease. Resigning needs no second kind of append | An authority that can send but not hear is replaced as fast as a dead one |
| A resigning authority repeats its last records (four times then, and up to 24 now) | One handoff in thirty took 200 ms: jitter put the handoff record ahead of the one before it, and the heir's request for the gap went to an authority that had already resigned | Those failures went away |
| A handoff waits up to 400 ms for a tick whose seal has caught up | See below | |

**The tail is not the failover's.** The gap is the longest wait for a new confirmed tick or a new verdict. One player whose
line stalls stops the seal for up to 150 ms, with no fault at all, and on the launch mix 2 or 3% of matches are in such a
stall at any instant. If the authority dies then, the two waits add. That is why the 99th percentile of the confirmed gap
is far above that of the verdict gap. A handoff can choose its moment; a crash cannot.

That explanation is only part of it. With the stalls taken out of the players' links, the confirmed gap's p99 fell from 313 to
249 ms in `restarts.toml` but stayed at 250 in `failover.toml`, and handoffs stayed above 100 ms. Bursts of loss on mobile
links hold the seal in the same way, and were still in those runs.

**The controls settle it.** On the quiet machine at b5e2c63, three runs each, p99 in ms:

| | Takeover gap | For verdicts alone | Handoff gap | For verdicts alone |
|---|---|---|---|---|
| `failover.toml` | 270 to 276 | 222 to 228 | 115 to 207 | 60 to 78 |
| The same, wired players only | 230 to 235 | 228 to 233 | 81 to 93 | 65 to 70 |
| `launch-relay.toml` at 1,500 matches | 273 to 278 | 228 to 234 | | |

The other control has no failover in it. In the simulator, 1,600 matches of one wired player and five on Wi-Fi or mobile lines
were measured over 50 ms in which nothing happened. The p99 "gap" was 150 ms, against 170 for a handoff and 284 for a takeover.
With wired players alone it was 49, 72 and 240. A tick cannot be confirmed while a stalled player may still change it, so the
handoff's goal of 100 ms is below what such a match does undisturbed. One handoff in those 1,150 took 415 ms for verdicts too.

**That handoff probably met a fault.** `failover.toml` strikes the busiest relay, which is where matches are returning to. In the simulator, with
that scenario's faults and links, 4 of 4,464 handoffs took 368 to 413 ms, and each had named an heir that was paused or cut off within
about 50 ms of it. The other seats gave the heir a lease's time. By then all of them had been out of touch for long enough to insist, so they
split the vote and needed a second round. Rank now gets its round after the heir's, and the longest of 4,468 was 247 ms. The real run's history is
gone, so that it had this cause is an inference. My first guesses were the client's 350 ms between greetings and the 400 ms wait for a
good moment, on no better grounds than their sizes.

Holding two sealed ticks in reserve and dealing them out during a stall would cap this at 50 ms and improve the figure. It
was not built: every confirmation would come 33 ms later, always, to improve a statistic.

A lease of 125 ms would take 25 off every takeover, and would turn stalls of 110 ms into takeovers. Asking for votes so that they
arrive as the lease ends would save half a round trip, about 6 ms. Neither was built.

**No "no such seat" reply.** A restarted relay could tell the authority at once that a seat is gone. It cannot address the
reply, since routine appends leave out the sender's token to save 6 bytes. Silence for 400 ms does the job, and a group is
whole again in about 700 ms.

**Stalls of a whole machine.** When every process on a host stops for 200 ms, each standby wakes to an expired lease, and
its authority wakes a moment later. A thread that has itself been stalled therefore waits 60 ms more before it blames
anyone, but never more than one lease in all.

## The slowest gaps, taken apart

For each gap in real trials I printed when it began and ended, beside the fault, the first commit and the player's frames. Relays
printed the steps of each election. A takeover was 5 ms for the last record's trip, 151 for the lease, 2 to the next beat, 12 to 21
for the vote and as much again for the first commit. Four things were avoidable.

| Found | Cure |
|---|---|
| In about a third of takeovers the first commit took two round trips. The voter got its records in pairs and lacked the last one | A successor's first append repeats the last three records, or all that a rival said it lacks |
| A handoff waited for a stalled seal, and then left on the very tick at which it moved, before any player had heard so. That was 68 of 92 handoffs over 100 ms | It waits until the seal has not paused for 100 ms. The limit is still 400 ms |
| An authority that its players had lost did not wait at all, though they were playing through standbys | It waits too |
| An epoch's first frames leave together or by different ways. The client drops one that is overtaken, and the next two leaned on it for their confirmed views | Frames stand alone until the player has acknowledged one |

Each row below pools three seeds of `failover.toml` and three of `restarts.toml`, on ten cores of a busy machine, in ms. It counts all
groups, including Milan's, whose seats are up to 27 ms apart. The last row's seeds were not used before.

| | Takeovers: p50, p90, p99 | For verdicts alone | Handoffs: p50, p90, p99 | Handoffs over 100 |
|---|---|---|---|---|
| Before (c00288a), seeds 101 to 103 | 203, 224, 279 | 202, 220, 230 | 41, 65, 150 | 92 of 2,350 |
| The first two cures, the same seeds | 197, 213, 266 | 197, 208, 225 | 41, 60, 117 | 38 of 2,232 |
| All four (e4c4e8d), seeds 201 to 203 | 197, 215, 285 | 196, 209, 226 | 41, 57, 95 | 19 of 2,286 |

In the last row, single runs gave a p99 of 255 to 292 for takeovers and 77 to 119 for handoffs. Of its 19 slow handoffs, 17 were
waits that began after the heir was serving, and two were long waits for verdicts too.

**The takeover's p99 did not move.** All 47 gaps over 250 ms in the last row began with the seal already held by a player, as did
40 of 41 before. About 2% of matches have been stalled for over 55 ms when their authority dies. To get under 1%, I estimate that
the takeover itself would have to take about 165 ms, which is less than the lease and two round trips. Counting the lease from a
record's arrival would save 2 ms, and early votes 6. Both touch the lease, and neither would be enough, so neither was built.

I had expected a stretched lease, or the clients' alarm taking the heir's CPU, to explain the slow first commits. Every election that I
looked at had a lease of 150 ms and no lag.

## An authority on a bad line

Seed 40056538 kept a player waiting for over a second on a line that lost 19% and also stalled. It was one of a large class, which the
simulator seldom draws. I scripted it: three seats, three players, and for 3 s a line at the authority that loses 19.9%, delays by
8 ms plus jitter, and reorders. Bursts are five datagrams on average. Stalls last 50 to 600 ms and come every second, on each path
by itself. The table counts runs that broke the second, of 5,000 seeds that were not used for tuning.

| Seats and rate | Line | Before | After | Longest wait for a confirmed tick, p99 in ms |
|---|---|---|---|---|
| 45 to 75 ms apart, 30 Hz | Loss | 1 | 0 | 757 to 414 |
| | In bursts | 156 | 0 | 1,203 to 711 |
| | With stalls | 272 | 9 | 1,486 to 828 |
| Drawn, 20 to 60 Hz | Loss | 15 | 0 | 875 to 505 |
| | In bursts | 138 | 3 | 1,162 to 695 |
| | In bursts, with stalls | 293 | 13 | 1,482 to 849 |

No single cause was most of it.

| Cause | Cure |
|---|---|
| One lost record made every later append useless, until a report and a repair had both got through | For 2 s after a gap, appends repeat what is not acknowledged, while that fits in a datagram |
| Those useless appends renewed the lease, so an authority that could commit nothing kept office | They renew none. The authority never counted such a lease, and the model grants one only for an accepted append |
| A confirmed view needs its own frame and an earlier one. A player could get frames for a second and confirm nothing | While a link is poor, frames stand alone |
| Being sure of a bad line takes three poor spells on each link | One will do, if records have been lost and a player has had no frame for 250 ms. Not just after a doubt, which may have been only a stall |
| Four repeats of a resignation took 24 ms, and one burst took them all | Up to 24, until the next epoch begins |
| A voter backed a pre-vote, got more records, and refused the vote. All then waited a round, and the deposed authority won again | A candidate that cannot win starts again at once, which frees the others. The deposed one keeps its 2 s handicap |

| Option that lost | Why |
|---|---|
| Grade links faster or more strictly | On a backbone that loses 5%, 500 matches of 20 s made 107 handoffs instead of 3. As built they make 4, and 5 takeovers instead of 1 |
| Always repeat unacknowledged records | No better, and it would multiply what is sent to a dead or starved relay |
| Leave when commits or frames are held for 150 to 200 ms | It misses the player whose own path is the unlucky one: 14 to 16 failures in 3,000 with bursts, against 4 |
| Never stretch the lease | A little better here, but a starved mesh needs it (`overload.md`) |

My first guess was that the repair of gaps was the whole cause. Curing it took away only a third to a half of the failures.

The class is rarer but not gone. In the stalled runs that I read, several stalls on different paths followed each other, and the first
had stretched the lease. I did not read the three that failed with bursts alone.

## Three more from a sweep

After those changes, 3 of 250,000 seeds missed the second with no bad line at all.

| Seeds | Cause | Cure |
|---|---|---|
| 70000043, 70177374 | A standby that had backed a pre-vote ignored its authority, which needed its answer. The candidate could not win without the authority's vote. Each doubt renewed the campaign, until the authority gave up after five leases | A standby shuns its authority for one round only. In a group of four with a dead seat, the longest wait fell from 813 to 193 ms |
| 70124917 | One standby was cut off and the other's trunk lost a burst, which looked like the first signs of a bad line. The authority resigned, and then refused its only voter for rank | First signs count only if the standbys that are heard make a majority. One that makes way sends its last records, and claims no rank |

My first guess at the last was a deadlock on the longer log. The trace showed equal logs. But a test showed that the deadlock was there too, for 2 s.

## Release 0.4: the player's round trip

On a crowded machine a crash had cost 83 to 248 ms of frames at p99, and a handoff 61 to 108. Most of that was the crowd. With eight cores of its own the
same code gave 80 to 83 and 38. For what was left I printed each player's longest wait beside the fault and the first commit.

After a crash the heir commits at 24 to 36 ms. But it sends frames only to players whom it has heard, and they speak only once its route has reached
them. From London to an heir in Frankfurt their answers come at about 35 ms, just after its first frames.

| Found | Cure | In the simulator, p99 of 300 seeds |
|---|---|---|
| A player heard just after a frame waited for the next tick | It gets a frame of its own at once, unless the next is 3 ms away or the shard is busy. That is once for each player in an epoch | A crash: 67 to 56 ms |
| A relay that woke from a pause counted links that its players had dropped. Matches went back to it before those players knew that it had a seat, and their first frames came by detours and out of order | A link counts only if it was heard since the seat was invited | That handoff: 55 to 36 ms |

These are p99s of single trials in ms, on eight or ten cores of a busy machine. The lab kept up in about half of them.

| | Frames | Verdicts | Gap |
|---|---|---|---|
| `crashes.toml` before, seeds 22, 101, 102 | 80, 83, 83 | 80, 83, 83 | 149, 183, 178 |
| The first cure, seeds 101, 102 | 71, 72 | 71, 72 | 169, 179 |
| Both (886e631), seeds 201 to 203 | 68, 67, 63 | 68, 72, 64 | 174, 179, 184 |
| `failover.toml`, the same | 138, 139, 134 | 139, 142, 146 | 211, 206, 204 |
| Handoffs in `restarts.toml`, the same | 39, 36, 36 | 66, 51, 47 | 80, 68, 61 |

Two figures miss their targets: 184 for 180, and 66 for 60. A crash's gap stays at the edge because its tail is a stalled player's. Such a player holds the seal
for up to 167 ms with no fault at all, and every gap over 175 ms began before the crash. The handoffs behind the 66 were in a run whose bots were up to 47 ms late.

| Option that lost | Why |
|---|---|
| A candidate sends its route as it reads the notice, and not in spare time (5bcf9bb) | Frames after a crash were 58, 59 and 65 ms against 68, 67 and 63. But with full relays of one thread they were 86 and 92 against 71 and 80. The lab was behind in those four, so it may deserve a quiet machine |
| The successor sends first frames unasked, down the links that it has | It would save the rest of the round trip, 5 to 10 ms. But it does not know which verdicts and events each player lacks. Not built |

**Not explained.** In two of six runs of `failover.toml`, all the players of one match waited 196 ms when its authority was cut off from them, where the other
matches waited about 110.

## One long stall

`narrow.toml` once took 994 ms to resume. Some 650 of that was support: the relay had been paused for 300 ms nine seconds before, and four times that, halved
once, is still about the most that a margin can be. A stall that earns more than the most now halves in 2 s until it no longer does, which by arithmetic leaves
370 ms there. A story shows under 450; the trial was not run again. Capping the margin at the stall plus 200 ms would gain as much, but it would also shorten support
on a machine that is starved right now, which is when a takeover does most harm.
