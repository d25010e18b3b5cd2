# Making AF_XDP start where people run it

## The problem

Release 0.2.1 had run only on a veth pair that the lab had made for it, as root. Reading the kernel and the drivers, and trying other set-ups, gave this list.

| Host | What happened |
|---|---|
| The four documented capabilities | The verifier refused the program. Subtracting two packet pointers needs `CAP_PERFMON` |
| A jumbo MTU | The attach was refused, since the program did not declare that it takes fragments |
| A bond | The program runs on the members, and an AF_XDP socket drops whatever comes from another device than its own. Nothing counts that |
| `ena`, `gve` | They refuse a program unless half of their channels are spare and the MTU fits one buffer |
| `virtio`, mainline `ena` | No `ethtool -N`, so with N queues one datagram in N came by the queue that its shard listened to |
| `ena` with zero-copy | Frames must be a page, and ours were 2,048 bytes |
| `gve` | It leaves 2 bytes before a packet, so an exchange could not grow it at the head |
| Any zero-copy driver | Our frames ran out before the ring filled, so the card dropped packets and we counted none |

## Options

Bonds, steering and the uncounted drops have one cause: an AF_XDP socket hears one queue of one device, in memory that the driver fills.

| Option | Verdict |
|---|---|
| A socket for each shard and queue | Sockets on a queue share one fill ring, so shards would need a lock, and bonds would still fail. Not built |
| Detect bonds and fall back | It cures one row, and leaves clouds without steering on the slow path. Not built |
| **The program copies each datagram into a BPF ring of its shard** | Any queue, any device, and it counts its own overflows. It costs a copy of about 90 bytes and the ring's lock |

AF_XDP now only sends. It also made the exchange simpler: every arrival goes to the one ring, so the port no longer merges two orders of
arrival, and a berth holds only an outgoing packet. The price is Linux 5.18 in place of 5.9. In a profile over veth the ring's calls are about 2.5% of a
relay, where `page_frag_free` and the socket's receive path were before. It was not measured apart from the change in
[frames-by-exchange.md](frames-by-exchange.md); the two together are faster than 0.2.1.

The other rows each took a line or two: `bpf_xdp_get_buff_len` in place of the subtraction, `xdp.frags`, growing at the tail if the head will not, frames of a page,
and attaching just above a driver that refuses. The four capabilities now suffice on Linux 7.3. The manual names the fifth too, because older
verifiers may refuse any comparison of packet pointers without it, and none was at hand to try.

## Proving that packets arrive

The first plan was to send a packet to our own address by way of the gateway. Nothing obliges a gateway to send it back, so silence would have
proved nothing. The relay instead has the kernel run the program on a packet for each port (`BPF_PROG_TEST_RUN`), which shows that the
program, its addresses and its rings agree. From there on a datagram cannot vanish: it is in the ring, counted as overflow, or with the kernel's stack, where the
port's socket gets it. What is left is a relay that was given the wrong interface, and it reports that after 600 players' datagrams in a row by the socket.
Trunks do not count, since they may rightly use a private interface.

## Not tried

The test kernel has no bonding driver. A bridge stands in for an interface that is made of others, and a veth with too few channels for a driver that
refuses. No card was used, so zero-copy is as untested as before.

## Replies from the address that was asked

With a wildcard `bind`, replies took the kernel's choice of source, and a player behind a NAT got no frames from a relay with a floating address.

| Option | Verdict |
|---|---|
| Send from the mesh file's `address` | Wrong where that is not a local address, as behind a cloud's NAT, and for the second family |
| A table of peers in the port | A cache miss for each frame |
| The local address in every call between port and link | 16 more bytes in each inbox label and link, and a change to every layer |
| **One byte in `Address`**, which the port sets and reads back | The layers between do not know of it |

The byte numbers the port's local addresses, and the one that has been silent for longest gives up its number. Only a wildcard `bind` pays for the
extra control messages. Echoing batches of 128 on loopback, in turn, a datagram in and out took 4,020 and 4,043 ns at one address, 4,193 and 4,224 at
`0.0.0.0`, and 4,242 and 4,297 at `[::]`: 4 to 6% more.

## A second list: F255 to F260

| Id | What happened | Fix | Not chosen |
|---|---|---|---|
| F255 | Trunks left from the card's first address | The route's own source; else the card's only address; else the kernel sends it | Copying the kernel's rules for the choice, of which IPv6 has eight |
| F256 | A queue that can only receive took packets and never sent them | Each queue is first given a packet that no host accepts, and is used once the kernel has read that. One that later stands still for 64 flushes is left alone until it moves | Asking `ethtool` for the count, which not every driver answers, and which shows no queue that hangs later |
| F258 | Cached path MTUs counted as routes | They are skipped, and `unsteered_datagrams` counts both directions | |
| F260 | The fill ring was filled after the bind, with too few frames for `ice`, and an exchange could take `virtio_net`'s headroom | Filled before, with 8,192; a packet grows by at most 192 bytes at its head. A queue that copies now has no receive frames, which saves 16 MiB a thread | A limit of 128: a veth cannot grow the tail, so larger frames lost their exchange |

F257 is with [F192](F192-generic-xdp-on-the-labs-network.md), and F259 with [F233](F233-input-in-time-refused-on-xdp.md). F260 comes from reading, and has met no Intel card.
The change from 128 to 192 seemed to do nothing, because the compiler's cache did not see the `.incbin` of the program. The linker now embeds it.
