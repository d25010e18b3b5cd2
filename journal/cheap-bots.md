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

Whole runs at a load of over 50, where both versions work in long batches, differed less: 20.2 and 21.4 CPU seconds before,
18.2 and 18.3 after all of this round.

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

## On a full machine

The quiet machine is a 32-core Zen 3 EPYC, and it is slower than the Xeon: a bot tick costs 10 to 13 µs there, 5.2 of them
for sending and receiving one datagram each in a program that does nothing else. So 6 µs is out of reach with sockets.

**Leaving the UDP path** was measured in that small program (ten pairs of threads, two runs), in ns a datagram:

| The bots' side | Send | Receive | An echoing server |
|---|---|---|---|
| Shared socket | 4,006, 4,094 | 1,197, 1,165 | 5,153, 5,442 |
| With `IP_TRANSPARENT` (kept) | 3,748, 3,910 | 1,174, 1,161 | 5,028, 5,399 |
| Packet socket and ring, over veth | 3,190, 3,034 | 51, 46 | 6,127, 5,904 |
| AF_XDP out, packet ring in | 2,417, 2,499 | 45, 49 | 5,996, 5,915 |

The last saves bots 2.7 µs, but charges the relay 0.7 more, where the leader's threads are already the limit, and needs root
and a network namespace. It was not built into the lab.

**Scheduling mattered more than cost.** Shortened `burst.toml`, one run each. The first three rows are from before shards asked
for a short slice.

| Bots' threads | Frames on time | Bots late, p50 and p99 ms | `ack_extra_ms` p99 |
|---|---|---|---|
| 16, ordinary | 85.0% | 5, 330 | 241 |
| 14 on cores of their own, relays on the other 18 | 93.3% | 15, 36 | 64 |
| 16, idle class | 99.77% | 13, 116 | 114 |
| 32, ordinary | 93.1% | 3, 54 | 69 |
| 32, idle class (kept; two runs) | 98.1%, 99.69% | 6, 85 and 2, 57 | 89, 66 |
| 22, idle class | 98.7% | 11, 87 | 94 |
| 48, idle class | 98.1% | 3, 105 | 111 |
| 32, idle class, each pinned | 96.8% | 2, 742 | 386 |

A woken shard waits out an ordinary thread's slice, and never an idle one's. All shards work on the same beats, so bots get the
whole machine for half of each beat and little of it otherwise: 16 threads could then use only 12 cores. The idle class would
starve bots on a machine that is busy with other work, so it is used only when the trial needs most of the machine anyway.

**Three more changes followed**, together:

- The first `burst.toml` on a fresh machine had 712 unprovoked takeovers and took 3.9 s to start its matches, against none and
  1.0 s in later, shorter runs. The likely cause is the host finding memory, so bots now fault their heap in before the start.
- A bot that is reached late acts as of when it was due, by no more than its link's fixed delay. Otherwise the client takes the
  lab's lateness for a slow game, and stamps further ahead (a median lead of 25 ms, against a limit of 20).
- Crowded threads wake once a millisecond. With 32 of them a tick cost 12.3 µs, and with 14 on cores of their own 10.9.

The checker costs 1.4 µs a bot tick, after the trial. A fifth of that is in `Replay::play`; indexing its inputs by tick changed
nothing, because the time goes on the list of inputs left out.

**Where it stands.** Before those three changes, on the Zen 3, a shortened `launch-relay.toml` held at 1,600 matches. At 2,000
the leader's threads were 76% busy and the heirs were late for 1.5 s after the kill (99.19% on time); at 2,500 the leader shed
frames (78 and 79%). `burst.toml` missed too, as in the table. The three changes have not been measured on a full, quiet machine.

## Reading from a ring

In a profile of the benchmark's bots, 60% was the kernel's, and about a third of that was reading frames. A socket filter can copy each
datagram into a BPF ring and drop it, so that its buffer is freed by the core that made it and a bot reads with no system call. Two trials of 290 matches of
`launch-relay.toml`'s players ran at once on six cores each, and then swapped, on a busy Zen 5:

| | Bots' CPU seconds | Relays' matches per core |
|---|---|---|
| Shared socket | 17.2, 16.1 | 186, 197 |
| Ring | 14.6, 15.5 | 207, 170 |

That is 10% off the bots, where I had guessed 17, and no difference to the relays beyond the noise. The kernel counts each such datagram as a UDP receive error, and
the filter runs in the relay's system call, so the ring is used only by a trial that needs most of its machine. The benchmark's loads stay below that.

The same filter could spare a *relay* on sockets its `recvmmsg`, about 15% of its time. It was not built. It needs `CAP_BPF`, with which AF_XDP is far better, it would set off
every operator's alert on UDP errors, and on loopback it would mostly move the cost to the bots.

## Through a tap device

The aim was 4 µs a bot tick, and it is **missed**. Profiles are of 100 to 160 matches of wired players on three shared cores of an EPYC, one run each. Times there moved by a third between runs, so go by the shares.

| Sending by | The kernel's share, without task switches | For each unit of the bots' own time |
|---|---|---|
| A socket, over `veth` | about 55%, with them | |
| AF_XDP into the card's veth | 40% | 0.84 |
| `write` to a tap device with the card's program (kept, for `card`) | 21% | 0.33 |

AF_XDP on a veth makes a socket buffer, raises a softirq, and copies the buffer again, for each packet. A tap device makes the frame at once. That takes about a quarter off a bot, and a bot cost 7.6 µs before it.
In an overloaded `launch-relay.toml` it cost 7.3 µs for each input, warm-up included. Nothing is checked less.

`BPF_PROG_TEST_RUN` makes frames with no system call for each. It was not built: every call sets up a pool of pages, so it would need a thread that spins.

What is left, as shares of the profile with the tap:

| Where | Share | Of which |
|---|---|---|
| The client library, with its ciphers and deltas | about a third | `Client::prefetch` 8.7%, `tw_client_receive` 2.1, `read_word` 1.5, `InputClock::summarise` 1.4, `take_frame` 1.1, and a long tail |
| The lab's own | about a fifth | `visit_due` 4.8%, `admit` 3.5, `pass_up` 2.1: each is the first touch of a cold bot. The uplink's tap 1.3, the diary 0.8, and hashes of views 2.1 |
| `memmove`, callers unknown | 4.9% | |
| The kernel | 21%, and 16% in task switches | The relays shared these cores |

The largest entries all wait for memory. Reaching 4 needs a smaller client: fewer lines of views for each visit.

## On wires

The aim was again 4 µs, and it is **missed**: all the changes together took 8.86 and 9.47 µs to 6.25 and 6.77, which would make the launch's 7.8 µs about 5.5.

Each run is one fleet machine with 141 matches of `region.toml`'s players on two cores of a busy Zen 5, which is a sixth over the launch's load for a core. Two ran at once, with the bots' threads of both on the same five cores.
Figures are µs a bot tick over five steady seconds, one pair each. The same program took 5.5 or 7.6 from one minute to the next, and under 4% between a pair is noise.

| Change, by itself | Without | With |
|---|---|---|
| Bursts of frames in place of AF_XDP | 8.16 | 6.37 |
| A fleet's bots note no deliveries | 5.70 | 5.49 |
| Alarms and inboxes are fetched ahead, and an inbox comes back from the heap | 5.91 | 5.81 |
| A client's clock and a link's state lie on lines that are fetched anyway | 7.17 | 7.22 |
| The clock's median in fewer passes, and deltas applied without calls | 7.72 | 7.60 |
| A link's keys are fetched a stage later, and one more field moved | 6.42 | 5.80 |
| Not kept: a visit's prefetches in two halves | 6.16 | 6.43 |
| Not kept: [a queue of prefetches](tried/a-queue-of-prefetches.patch), eight lines at each call of the library (two pairs) | 6.65, 6.85 | 6.52, 6.67 |
| Not kept: eight bots read, and then the eight act, for the instruction cache (two pairs) | 5.63, 5.00 | 5.73, 5.00 |

Only the first is surely beyond the noise. The client's small changes stay because each took a stall of 1 to 2% out of the profile.

**Bursts.** The kernel was 36% of the bots' time: AF_XDP on a veth makes a socket buffer, copies it to a page and polls the far end, all for each packet. A tap device would still poll for each.
But XDP can *broadcast* a frame to every entry of a device map, and each entry can run a program on its copy. So a bot thread leaves up to 31 packets in shared memory and writes 16 bytes to a tap, and each copy becomes the next packet.
The relay's own program gets whole frames in a batch, as from a card, and the bots still pay for it. The kernel is now 24%, and a third of that is getting and freeing the copies' pages. A relay on sockets takes no frames, so AF_XDP stays for it.

The first version had bursts of 16 and 32, and the fleet ran well with it. The test of every count showed that those lay in the veth's ring until the next write (F1620). The kernel sends in sixteens and wakes the far end with the last lot,
which then held only the written frame, and that is dropped. The table's first row has that flaw. It should not matter to the cost, since the same polls were only made later.

**Deliveries.** Bots decrypted what they sent, to note when each input reached a relay. A fleet's checker takes the whole match for a trouble, and so had judged none by it (`checked.deliveries` was 0). Trials on one machine still note them.

**The wrong guess** was that memory could be hidden. Prefetch instructions hold 17% of the samples, and in a small program spreading them out took a visit from about 1,700 ns to 1,040. In the bots the stalls only moved to wherever the
prefetches had gone, most to a few of them, which looks like the walk for each new page. A visit touches about 14 pages, and there are only 1.03 visits a tick. What is left is a long tail, in which nothing else has over 6%.

**The checker** cost about 2 µs a bot tick, a quarter as much as the bots. It now reads diaries without building a variant, merges each diary's views instead of sorting all, and sorts the inputs once for its three replays.
The game's steps are the same, and rose from 10.1% of its profile to 14.3%: so it costs about 0.7 of what it did.

## At the launch's load

On real machines bots and checker took 10.7 µs a bot tick. The aims were 4 for bots and 1 for the checker. The checker's is met here, and **the bots' is missed again**: they take 5.9 on a quiet EPYC.

Unless it says otherwise, a figure is from one pair of single machines with 141 matches of `region.toml`'s players, run at once on two cores each of a busy Emerald Rapids Xeon. Under 4% is noise.

| Change, by itself | Without | With |
|---|---|---|
| [Clearing the wide registers](dirty-registers.md) after each hash | 6.21 | 5.63 |
| Turns of 2 ms on wires at any load, with the clock read once in eight visits; 60 matches | 7.47 | 6.44 |
| Prefetches in ten steps, with that clock and a delay line that files its packets together | 5.83 | 5.76 |
| **The same on a quiet EPYC,** with 470 matches on 8 cores: median and range of nine machines, in three alternating runs | 6.75 (6.46 to 6.79) | 5.85 (5.49 to 6.15) |
| Not kept: [sips of eight lines](tried/sips-in-the-client.patch) from a queue, at 18 places in the library (two pairs) | 5.93, 6.23 | 5.80, 6.05 |
| Not kept: a profile-guided build of the client, the protocol and the bots (two pairs) | 5.73, 6.06 | 5.42, 5.73 |
| Not kept: no inline `rep movs`, and no vectorizing of straight code | 5.70 | 5.59 |
| Not kept: prefetching every second line of a view; only the views that are read; no views | 6.65; 6.24; 5.80 | 6.97; 6.29; 5.99 |

**The fixed cost was partly the lab's threshold.** Two loads of a region gave a line with a large constant. But below 3,500 bots a machine was not *crowded*, so each thread woke 2,000 times a second, and above it 500.
Bots beside their relays now take long turns at any load, so a lighter run has the launch's timing too.

**Prefetches in steps.** A core waits when it is asked for more lines than it can have in flight. In a small program on the Xeon, 12 lines before 400 ns of work were free, and 16 or 24 cost a whole miss. A visit needs about 160.
So the next bot's memory is now asked for in steps of 14 to 20 lines, between the steps of this one's tick. That gained nothing on the Xeon, and I had set it aside. On the EPYC, which is what fleets get, it gained 13%, probably because its cores hold more misses.
That run had the three changes together, so it does not say what each gave there. The queue of sips was not tried there.

**Wrong guesses.** That pages cost more than lines: in the small program, 160 lines took as long on 4 pages as on 20, and the heap was 96% huge pages. And that some half could be removed. With the registers mended, the profile was:

| Part | µs |
|---|---|
| The client's logic, and the protocol's | 1.8 |
| Waiting for prefetches | 1.2 |
| The kernel, of which the relay's own program is 0.35 and the frames' pages 0.35 | 1.2 |
| Links, delay lines, packets and the bot itself | 1.1 |
| Copies, the clock and the allocator | 0.4 |
| The cipher | 0.25 |
| Hashes of views, and the diary | 0.25 |
| The game's bot | 0.15 |

Sampling made that 0.5 more than the threads' own clocks. Three larger designs were weighed on paper and not built. Keeping only deltas of old views would save 32 lines, and spend as much on undoing them.
Running a match's bots ahead, as its frames come, might save a tenth, but they would answer anything unexpected up to a tick late. Half as many threads might save 5%, but on real machines they are preempted 8,000 times a second, and would run late.
The profile-guided build needs a run with real relays, which does not repeat.

**The checker** went from 1.13 to 0.95 µs, on 60 matches of 34 s. It sorts inputs by counting, keeps where each tick's inputs end, and walks a guess's omissions in order. The report's code is no longer built at `-O1`.
On a trial with a takeover, both versions gave the same counts. A fifth of what is left is the game's steps, and three tenths is reading each diary three or four times. Inlining all of that reading gained nothing.

**`launch-relay.toml` still does not fit** 32 cores. These runs were on the quiet EPYC, before the steps and the long turns. None broke a promise.

| Medium, with `--io xdp` | Bots late, p50 and p99 ms | Frames on time |
|---|---|---|
| `veth` | 6,219 and 25,506 | 10% |
| `card`, two runs | 390 and 3,601; 43 and 1,933 | 28%; 22% |

`card` has no threads that poll for the players, and its tap costs about what bursts do, so bursts were not built for trials. Its relays took 125 to 147 µs a tick, which at 2,500 matches is 19 to 22 cores. The bots need 10 more, and the trunks' proxy 1.5.
