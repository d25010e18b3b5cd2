# Preparing the launch, and why it did not run

## No machines

Five requests for machines were refused over 42 minutes, for 40, 16, 8, 4 and 24 of them. So none of the four planned steps ran, and neither
did a count of unprovoked takeovers on 24 machines, or the repeat of the run in which a 2 s pause collapsed four relays on 105 Mbit/s links.
The runs of earlier releases are in
[scale-runs.md](scale-runs.md).

## What one machine showed instead

Both are single runs on a busy virtual machine. Neither says anything about real links.

**Four relays on 105 Mbit/s lines**, with 50 ms of buffer and 280 matches. The lines carried 45 to 66 Mbit/s on average. A 2 s pause was followed, 15 s
later, by a kill. Nothing collapsed: the longest gap was 272 ms, `recovery_ms` was 0 for the pause and
1,000 for the kill, and there was no violation. Requests were refused 170 times, retries included, and the worst relay had 98.8% of its frames on time.

**A fleet of five on loopback**, each with a relay, an entry relay and 94 matches, a quarter of them led elsewhere. Through a pause and a kill there
were 277 takeovers, none unprovoked, with gaps of up to 206 ms, and all 492 results were read back. It refused 110 requests, and `own_late_pct` was 0.72.

Those 470 matches took 2.4 cores in relays, 0.8 in entry relays and 3.4 in bots. Earlier runs lost another core on each machine to
the network's tunnel. So 470 matches on each of 256 eight-core machines, which is the target in 2,048 cores, would leave
almost nothing for a failure, and admission would rightly refuse some. The bots are the largest part. Sending every player through an entry would not fit at
all, which is why a part's players go straight to the relay beside them while it leads.

## Judging a fleet by its launcher's faults

A part measures a match as it ends, and knows no faults. I considered sending the faults to every part as they happen, which needs a channel
to each machine. I also considered keeping every player's figure by time and by seats, which I reckoned at megabytes a part. Instead a part keeps only
changes of epoch, and ticks and frames by relay and quarter second. Players' figures leave nothing out, which is stricter.

## A line that many threads share

A relay's line is crossed by every bot thread and by the trunk proxy, each with timestamps a little out of order. Queueing by those would count a
late thread's lateness as backlog, and drop for it. So the line goes by the present, and its whole state is one atomic time, at which it will be
empty. A lock was ruled out because bots may run in the idle scheduling class.

## Telling a stall from a late relay

Late frames once followed their machine's stalls with a correlation of 0.996. `own_late_pct` makes that a figure. It is lenient in one way: a stall on any
core excuses a tick, since unpinned threads move. The direct run of [entries.md](entries.md) whose worst relay was late for 0.16% of its
ticks had 0.09% of its own over the mesh. Moving matches off a machine that keeps stalling was not tried.
