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
