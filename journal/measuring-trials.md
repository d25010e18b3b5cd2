# Measuring a trial without blaming the relays for the lab

**Problem.** Relays, 25,000 bots and every shaped link share one machine, and the relay has no test switches. The
report must say what players saw, and a slow lab must not read as a slow relay.

**Where links are shaped.** `tc netem` was never built: it needs root, a qdisc for each player, and has no stalls or
traces. Trunks go through a proxy at each relay's `trunk_address`, and players' links live in the bots' own threads,
behind the client's transport. Both use one pure `Shaper`, which the simulator shares. Threads poll every 500 µs and
start each delay from the kernel's time stamp, so the wait for the poll is hidden inside the link's delay. In
`first-match.toml` the bots ran 0.3 ms late at p99 and the proxy 0.1 ms.

**Figures come from the diaries.** Counting as the bots play would be cheaper, but what is left out (the second after
a fault, for the matches concerned) is known only once the relays' feeds have been read. So each match is measured when
it is over, from the same diary that the checker reads, and then leaves memory.

**What went wrong.**

- Diaries were first dated by when the bot got round to a datagram. On a starved machine (load 37 to 60 on 32 cores)
  that gave 22 and 68 false violations in two runs: "frames came for 1,028 ms more without its verdict", while the
  verdict sat in the lab's own queue. They are now dated by when the link let the datagram out (f906e44).
- A thread that was behind replayed its slots one at a time, with a round of system calls for each, and fell up to
  5.6 s behind. It now does all that is overdue in one turn (same commit).
- Under a surge that filled the machine, 32 inputs were "delivered in time, yet not applied". The cause was not
  established; the lab was 0.8 s late and dropping datagrams. Overflows of the authority's socket, by its own counter, are
  now passed to the checker as trouble.
- With a third of the cores it needs, `launch-relay.toml` gave 1,114 violations, "no tick was confirmed for 4,906 ms" and
  the like, while the lab's proxy held trunks up for 1.2 s. That is a partition of the lab's making. Any delay of 100 ms in
  a lab thread is now recorded as a lapse, which excuses the two checks that rest on timely links and nothing else.
- A 2,046 ms gap in `restarts.toml` raised no violation. A failover was held to its second only if no fault had touched a
  standby for 2 s, which excuses most of that scenario. It is now 1 s. That run was not kept, and the gap did not recur.
- `returned_pct` read 31 because a match counted as due back at the best of the *untouched* sites.

**Gaps have two parts.** A confirmed tick waits for every present player, so one mobile player's stall shows in a wired
player's gap though no relay did anything. In `restarts.toml` the handoff gap was 139 ms at p99, and 59 ms for verdicts
alone; for takeovers 271 and 242. `gap_ms` keeps its definition, and the verdict figures stand beside it.

**The distance model.** Relative error over the 4,753 measured pairs, and over the 302 under 1,500 km, where groups live:

| Round trip in ms | Median | p90 | Median, near | London to Paris |
|---|---|---|---|---|
| Light in fibre | 53% | 73% | 65% | 3.3 |
| Least squares, 49.8 + 0.0161 km | 24% | 70% | 150% | 55.3 |
| Least log error, 11 + 0.0185 km | 19% | 48% | 35% | 17.3 |
| Least log error, 0.085 km^0.84 | 19% | 47% | 28% | 11.4 |

Least squares follows the long routes, and would put every neighbour beyond a tick's round trip. The power law won.

**Commands.** The checker holds their verdicts to their order, and replays each at its tick, so a game that uses them shows any
that came twice, late or never. No verdict says which of two players' commands in one tick was logged first. Making bots take
turns would have settled that, but would never test two at once; the replay guesses by time of sending, and if the view then
differs the rest is counted as unchecked. With a game that hashes each player's commands, 403 matches through a kill, a pause, a
drain and an isolation had 53,643 checked, 371 unchecked and no violation.

**Three figures that misled.** `returned_pct` read 100 when no match was due back, and is now null. The limits on `ack_extra_ms`
and `confirm_extra_ms` were set for 60 Hz; a slower game gets twice its tick's extra length, since an input that just misses a
tick waits for the next and its verdict for the frame after. And a site's load, for `regret_with_room_ms`, was read when a
request joined the lab's queue, so all 2,000 of a surge counted as asking an idle site. It is now read when the match is created.
That is the more lenient reading: `burst.toml` had given 10.4 to 10.7 ms in 3 of 10 runs, against a limit of 10.
