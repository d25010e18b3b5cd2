# Where a failover's time goes

**The sum.** With seats 10 ms apart a takeover measures about 195 ms at the players: the last record's trip (5), the lease
(150), a vote (12), the first record's commit (12), and timers and the players' own paths. The lease is fixed by the
design, so only the rest can be worked on.

| Change | Why | Effect |
|---|---|---|
| The pre-vote runs inside the lease | It promises nothing, so it need not wait | One round trip |
| It starts after 100 ms of silence, not 50 ms before the lease ends | With standbys 150 ms apart the lease is 275 ms, and 50 ms hid a third of the round trip | A scripted takeover that had reached 1,080 ms is back under a second |
| An authority that hears no majority resigns aloud (it now waives its lease instead: `overload.md`) | The design had it stop asking for a lease after some silence; the standbys then wait that silence plus a lease. Resigning needs no second kind of append | An authority that can send but not hear is replaced as fast as a dead one |
| A resigning authority repeats its last records four times | One handoff in thirty took 200 ms: jitter put the handoff record ahead of the one before it, and the heir's request for the gap went to an authority that had already resigned | Those failures went away |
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
