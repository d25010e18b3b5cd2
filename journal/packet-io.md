# Moving packets: sockets, AF_XDP, and what is left

## The problem

A match is 600 datagrams in and 600 out each second, all small and all to different peers, so nothing can be
coalesced. The kernel's path for them costs more than the game, the ciphers and replication together.

Figures are from a 32-core Intel Xeon virtual machine that was shared unless it says otherwise. There, two runs of
one program differed by up to 30%, so small differences below mean nothing.

## One interface, and a socket behind every ring

The first plan for AF_XDP was a full second stack: ARP and neighbour discovery, every queue read by every thread,
fragments. The plan that was built keeps an ordinary socket on the same port, and leaves it every case that is not
the common one. The socket also reserves the port, and a datagram sent through it is what makes the kernel resolve a
neighbour. A wrong steering rule or an odd route then costs speed, never packets.

It had one bug, found by reading and now a test. The port first drained the ring and then the socket, in turns. A ring
that a flood never let empty meant that the socket was never read, so its "heard until" stood still, and with it every
tick. Now each batch reads both, for one empty `recvmmsg` in 64 packets.

| Choice | Instead of | Why |
|---|---|---|
| A port for each thread | One port, steered by a payload byte | Cards steer by port, and an AF_XDP socket hears one queue only |
| A BPF link | libxdp's dispatcher | The dispatcher is pinned, so it outlives a crash. The price is one relay for each interface |
| The arrival time over the packet's MAC addresses | XDP metadata | Every driver can do it |
| A copy of the route and neighbour tables | Replying to the source MAC; a cache by player | The first is wrong with asymmetric routes and cannot start a trunk. The second is a cache miss for each frame, where the copy is a few hot lines: 0.6% of a relay |

A neighbour that only AF_XDP sends to goes stale and is never checked again, so a gateway that changed its MAC
address would swallow everything. One datagram to a stale neighbour is therefore sent through the kernel.

## Arrival times

Sockets stamp with the wall clock, and there is no option for the boot-time clock. Subtracting the present offset
is wrong for whatever was queued when the clock was set. Both offsets are kept, and each stamp takes the one that puts it
between the previous arrival and now. The same clamp makes "heard until" exact: the kernel stamps a packet a little
before it queues it, so an empty queue alone proves nothing.

## Where the rest goes

One server over veth, in nanoseconds for a datagram in and a datagram out, the kernel's receiving included:

| | Receiving on another core | On the server's core |
|---|---|---|
| ENet | 4,080 | 3,360-3,540 |
| Our sockets | 3,220 | |
| Our AF_XDP | 2,070-2,140 | 1,420-1,850 |

Two kernel functions that do almost nothing top the profile: `skb_set_owner_w` (20% of the floor) and
`page_frag_free` (9%). Each holds an atomic instruction. The first guess was that the sending and receiving cores fight
over the socket's counter. That was wrong: making the far end poll only once a millisecond, so that the two never ran
together, left its share as it was. More likely an atomic just waits there for the stores before it, which miss the
cache: the kernel zeroing a buffer last used on another core, and the copy into our ring. Zero-copy has neither.

| Tried | Result |
|---|---|
| 2,048 receive frames for 8,192, to keep them cached | `page_frag_free` 5.6% of the core to 3.5%; the total within noise; lost 0.2% in one run of two |
| 512 frames | It left the profile, and 4 to 9% of datagrams were lost |
| Prefetching the frames that the kernel fills next | 5.6% to 4.3%; the total within noise |
| An XDP program at the far end, to free our buffers sooner | Nothing |
| No interrupt moderation; 50, 250 and 500 µs | Nothing beyond noise |

None was kept. At best they were 3% of a relay, and ring space is what rides out a stall.

## A second look

The goal needed 12 µs less in each match's tick. The unit below is µs for one match and tick: about 10.4 packets each way.
A profile of a loaded mesh over veth:

| | Xeon, Linux 7.3 | EPYC (Zen 3), Linux 6.18 |
|---|---|---|
| Receiving thread | 9 | 17 |
| Sending: allocating, clearing and freeing socket buffers | 11 | 16 |
| Our own code under `src/net` | 2 | 2 |

| Tried | Result |
|---|---|
| Warm receive frames with a deep ring: a frame just read takes the place of one near the front of the fill ring (fbe12c2) | `page_frag_free` 2.6 to 1.1 on the Xeon, for 0.3 of bookkeeping. Nothing on the EPYC, in pairs run at once: floor 643, 654 against 635, 657. Taken out |
| XDP frames, by writing to a tap device whose program redirects (15d6ef3) | Xeon: sending 8.6 to 5.2. EPYC: 16.5 to 15.5, and the floor lost 3% of its datagrams in a full ring. With buffers freed on the sender's core, as a card does, 440 ns a packet against 463. Taken out |
| XDP frames, by `BPF_PROG_RUN` with live frames | The kernel refused (`EPERM`), so no figure. Its source makes a page pool for each call and takes a page for each packet |
| Generic attach, to spare veth's copy | It copies too. Floor 648 against 690 on the Xeon; on the EPYC a mesh on it never finished its run, and why was not found |
| 128 or 512 packets to a flush, for 32 | Nothing, or worse (635 against 690). So the kernel's larger transmit budget was not tried |
| Busy polling | Not built. Arrival times would become reading times |
| Headers written without being read back; checksums a batch at a time | Kept. About 0.4 on the Xeon |
| Frames sent in the buffers of arriving packets | Kept: 11.7 on the EPYC. [frames-by-exchange.md](frames-by-exchange.md) |

Nothing was found for sockets. Their 60 µs in the kernel has no entry over 2. Route lookups are about 2.5, and only a
connected socket for each player avoids them; message headers are about 8, and io_uring is known to cost more than it saves.
The IP id was already free, since datagrams are sent with DF.

## Floods

Twenty matches on one thread, on sockets, with random 60-byte datagrams sent to its port from the same machine:

| Junk a second | Read | Wired inputs on their tick | Frames a second | Takeovers |
|---|---|---|---|---|
| 0 | | 100% | 60 | 0 |
| 730,000 | all | 100% | 20 | 0 |
| 1,760,000 | 1,015,000 | 100.000% | 21 | 0 |

The thread counts the flood as load and sheds frame rate. In the last run the kernel dropped 42% of all datagrams, and
the checker named two of 92,741 inputs as delivered in time yet not applied. It takes a datagram that the lab sent for one
that arrived, so those were probably among the dropped; that was not proven. A socket filter on the first byte would stop
only junk that does not try, and would hide it from the counters, so there is none.

## Two sources, one order

An AF_XDP port also has an ordinary socket, for whatever the program does not divert. Each batch took from both, so that a flood on one could not starve the
other, and a test asserted that a datagram on the socket came out ahead of the queue's backlog. That was the bug. In the audit's seed 48106 a shard fell 88 ms
behind, and two inputs that had come inside their window were judged late. The likely cause, which the record could not prove, is that their later copies came by the other source and
were read first: a verdict goes by the first copy read. A source now waits while the other has an older backlog. With no backlog nothing waits, and a batch with
nothing from the socket is not copied.

A review then stopped the thread between the two reads, and the queue overtook the socket again. A source now also waits if it was read over 1 ms after the other.
Malformed packets advance the queue's time too, or a flood of them would have held the socket up.
