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

**Where it stands.** On these hosts bots cost somewhat more than the relays that they load, so one 32-core machine holds
about 1,500 matches with the lab nearly on time, not 2,500. Beyond that the report says `lab.kept_up: false`.
