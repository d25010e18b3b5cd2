# One stall cost three seconds of exchange

**The problem.** The kernel was the largest part of a tick, 29.5 of 68.9 µs on a veth, and the last speed work had not moved it. I looked for system calls and wake-ups to remove, and found few.
What I found was that the largest saving that we already had, [sending by exchange](frames-by-exchange.md), was often switched off. In a region's trial on 20 virtual machines, the relays that I looked at
sent 0 to 45% of their players' datagrams that way. A healthy thread sends 93 to 96%. Some of those threads were too lightly loaded to try, so the trial does not say how much each cause took.

**Method.** All figures are from four cores of a Xeon virtual machine whose other cores were compiling, with untrained builds. Three relays of one thread played Skyline Brawl with wired, Wi-Fi and mobile players.
The one that led most matches had a core to itself, with its receiving thread. Shares are of `perf record -e cpu-clock` over that relay, its children and that thread. Each cell is one run.
Counts of datagrams and switches are exact, and times vary by about a tenth.

## What a beat asks of the kernel

| | AF_XDP on `card`, 88 matches | Sockets on a veth, about 55 |
|---|---|---|
| The shard's own code | 48% | 31% |
| The game's process, outside the kernel | 14% | 8% |
| The receiving thread | 19%, of which 5.5 runs the bots' end | 18% |
| Sending | 5.6% | 23% |
| Reading the socket | 0.4% | 8% |
| Sleeps and hand-overs, on both sides | 6% | 4.5%, and 1.7 to pin an unpinned thread |
| Control, API and disk threads | 5% | About 4% |

On AF_XDP the shard slept 1,067 times a second: 480 for beats, and about 500 for its child. A hand-over is five system calls of the shard's and two of the child's. So a healthy thread hardly wakes needlessly.

## F1790: a late wake-up turned exchange off

A second run differed only in its players and a few more matches, and yet sent 34% by exchange where the first had sent 84%. Sending rose from 5.6% of the relay to 19%.

A frame may wait until 3.2 ms after its tick, and the next beat is at 2.1. The thread [took its longest recent oversleep](holding-the-launch.md#late-ticks) off that wait. So one wake-up that was 1.1 ms late
made it take back every frame before every sleep, for about three seconds. A counter in the loop confirmed it: in seconds in which the rule held throughout, nothing left by exchange. The rule was wrong in three ways:

- An oversleep of up to 1.9 ms makes no frame late.
- If the thread only waits for another thread, the XDP program goes on sending its frames meanwhile.
- It also applied to a thread that was behind and was not going to sleep at all, which then paid most when it could least afford to.

| Option | Verdict |
|---|---|
| No rule | It kept 92% through stalls, with all frames on time, in one run. But on shared hosts lingering had made 0.09% of ticks late, which is nearly all that the service level allows |
| Wake early, by the recent oversleep, and take back what is left then | Not built. It costs a wake-up in each beat, and does nothing for stalls over 2.7 ms |
| **Count the sleeps that really made waiting frames late, and allow one in five seconds** | Kept. The port knows when each frame left. That is at most one beat in 2,400. The old rule risked one in about three seconds |

A program in real time took the relay's core at intervals. At priority 99 it stands for a host that takes the whole processor. At 10 it holds up the shard but not the receiving thread. The relay led 85 matches.
The later builds here and below also had some other changes to the shard's own code, so trust the counts and the sending's share more than the share of a core.

| Stall | By exchange, before | After | Sending's share, before | After | Shard and receiver, % of a core | Frames on time |
|---|---|---|---|---|---|---|
| The shard, 4 ms every 0.5 s | 5% | 94% | 22% | 6% | 28.4 to 21.8 | 99.72 to 99.76 |
| The core, 1.8 ms every 0.5 s | 7% | 64% | 22% | 12% | 27.4 to 24.4 | 99.89 to 99.96 |
| The core, 3 ms every 0.3 s | 5% | 12% | 22% | 23% | 27.0 to 28.3 | 99.92 to 99.93 |

The last row is as meant: there, waiting would make frames late. **A thread that never wakes late gains nothing,** so this may not show on a quiet machine, where it was not measured.
On `card` the relay's sends also run the bots' XDP program, so a real card may gain less.

## F1791: spectators took players' frames back

After sending to a spectator, the shard flushed its port, and a flush takes back every frame that waits. It now sends only what cannot wait. With 40 spectators on the mesh, of whom that thread's got 390 datagrams a second,
exchange rose from 73% to 87%, and sending fell from 10.4% to 5.6%. The pieces of a paced frame did the same, and have the same cure, which was not measured. A last piece that is small enough for a berth still takes the others with it.

## F1552: pinning for each batch

An unpinned thread pinned itself for each hand-over, and freed itself afterwards, so that it could wake on another core if its own was taken. Nothing ordinary can take a core from a thread in real time.
Such a thread [stayed pinned](tried/stay-pinned-through-sleeps.patch) for as long as it woke within 200 µs, and `sched_setaffinity` and `sched_getaffinity` fell from 1.7% of the relay to nothing.
**That was taken out again** (F1840). A full relay that shared four cores with other real-time threads had 84 to 87% of its frames on time, against 90 to 97% without it.

Out of real time they are still 2%. Staying pinned there risks a wait of a whole slice each time that it proves wrong, so that was not built. Threads that are confined to one core, as in all our measures of a paid core, never paid this.

Freeing the thread used to restore its old cores blindly, which undid a `taskset` that fell within a batch. That may be how one relay escaped its core in [an earlier trial](where-the-time-goes.md#beside-the-limit). It now leaves alone what somebody else has changed.

## What did not pay

| Lead | Found |
|---|---|
| Sockets | No function has 3%. The route is 1.9%, stamps and control messages about 1%, and a BPF hook of that machine's 3%. Our own part is a header for each datagram |
| No `UDP_GRO` on a thread's socket | The receiving thread fell from 17.9 and 18.8% to 15.8 and 15.9, and sending read about one point higher. Not kept: each checkpoint would then be read a datagram at a time |
| Asking the empty socket on AF_XDP | 0.4%, and not the 3% of an earlier profile |
| Looking between beats | None in health among near sites. In the region, threads slept about 1,600 times a second at half load and 2,400 to 2,800 in its collapse, of which hand-overs explain 500 to 650. By the code, the rest are the looks after each election (up to 266) and before a distant record. I estimate 1% of a core, and fewer moves cure most of it. Not built |
| The control thread | 120 to 170 wake-ups a second, and 1% of a core, however few the matches. Timing the kernel's receivers is 1,400 system calls a second on 32 cores, but about 0.1% of a core |
| The XDP program's ring | Reserving, stamping, copying and submitting are 4 to 8% with the bots' end, mostly as misses. Not tried: warm receive frames [had not paid](packet-io.md#a-second-look) |

My first guess was that wake-ups were the cost, and my first profile, at a load that the bots could not keep up with, seemed to show that exchange never worked. Both were wrong.
With exchange on, nothing that a relay asks of the kernel on AF_XDP comes to a tenth of its time, but for receiving. On sockets it is half, and only another way to send or receive can change that.
