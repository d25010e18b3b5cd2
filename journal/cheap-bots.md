# Making 25,000 bots cheap

**Problem.** `launch-relay.toml` needs 1.5 million bot ticks a second beside relays that take 13 cores, and a process
may hold only 20,000 descriptors. The first lab (0092964) cost 13 to 15 µs a bot tick: 20 cores. At 2,500 matches it ran
a second late at p99 on a quiet 32-core machine; at 1,500 it was 79 ms late.

**Sockets.** A socket for each bot exceeds the limit, needs several processes, and makes every call move one datagram.
One address for all would need the relay's help to tell their frames apart. Instead 256 bots share a socket and each
sends from its own address in 127.64.0.0/16 (`IP_PKTINFO`). The relay sees 25,000 peers, the lab moves batches, and a
restart is just the next address. Only this was built for one machine.

**Time.** Each thread has three timing wheels (up, down, alarms) whose slots store packets end to end, and a bot runs
only when the client library says that it has work.

**What was tried after that.** Microseconds a bot tick, in alternating runs on 32-core EPYC virtual machines. The two
hosts differed, so compare only within a row.

| Change | Without | With |
|---|---|---|
| Read steady frames just before stamping, so a bot is fetched once a tick (d887a2b); 1,000 matches | 17.5, 17.5 | 16.7, 16.7 |
| Prefetch the bot and its client three turns ahead (e169fe9); 1,500 matches | 17.7, 18.0 | 17.0, 16.9 |
| Huge pages, through glibc's tunables; 1,500 matches | 17.0, 16.9 | 16.1, 15.4 |

Each gave 5 to 7%, and all three stayed (huge pages through jemalloc, as in the relay: 5dd017d). Dealing matches to
threads by hash had left some with far more than their share; they now go to the lightest.

**The wrong guess.** The profile was flat and nearly all loads, so prefetching was expected to halve the cost, as it
had in the shard. It did not: the prefetches themselves became the top entry (13% of the bots' time), and 55% is the
kernel moving two datagrams a tick between cores, which a fair load test cannot avoid. Segmentation offload would cut
that, but only for datagrams of one flow, and would make the relay's receiving unrealistically cheap too.

## The second round

That left 13 to 17 µs a bot tick on a full machine, and `launch-relay.toml` and `burst.toml` both failed. The aim was 6.
Figures in this table are from profiles of 300 matches of `launch-relay.toml`'s players on a shared Xeon, single runs, which
differ by about 5%.

| Step | µs a bot tick | Of that, kernel |
|---|---|---|
| Before (6fa9d79) | 10.1 | 5.1 |
| An inbox for each bot; one socket for a match; diaries in pages | 9.3 to 9.7 | 4.1 |
| The client's small buffers moved inside it or shared by the thread; a median without branches | 7.5, 6.8 | 3.6, 3.1 |
| The same, with no prefetching | 7.7 | 3.3 |
| Deltas applied a word at a time (9994115), on a machine so busy that batches were longer | 6.3 | 2.9 |

- **One visit a tick was not what happened.** A frame was put off until the bot's alarm only if that alarm was already
  after its arrival, which for a frame with 6 ms or more of link ahead of it was often not so. Frames now wait in the bot's
  own inbox, and its next visit reads whatever has arrived.
- **Pages, more than lines.** The hot instructions were loads just after narrow stores, which wait until every earlier store
  has landed, so they pointed at misses elsewhere. The guest's huge pages lie on the host's small ones (touching a fresh one
  takes 4.3 ms), and a visit touched about twenty. Taking out five separate heap buffers gave the largest step.
- **Prefetching is worth 0.3 to 0.5 µs.** In a small test, lines from memory cost 5 to 6 ns each however they were asked for,
  and a burst of prefetches overlapped only half of that with work. A visit needs some 130 lines, 60 of them views.
- **A match's bots were spread over five sockets** by their address. They now share one, and a thread prefers the matches
  of one shard. On the full machine, with everything late, dealing matches to the lightest thread instead gave 42% of frames
  on time against 63 and 66.
