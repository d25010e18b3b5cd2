# Raw sends: half of the kernel's sending, with a container's privileges

## The problem

On sockets a leading thread spent 60% of its time in `sendmmsg` and `recvmmsg`, three quarters of that in sending. AF_XDP removes both, but asks for five capabilities.
Containers have one of them by default, `CAP_NET_RAW`, and it is enough to send a ready-made Ethernet packet.

## Which way out

Three relays of one thread on the lab's veth, with only that capability. One leads 70 matches of ten players. Each run is 7 s of `trial --medium veth`, and the three ways took turns
on four cores of a busy machine, with the bots. Figures are microseconds for a match's tick, with the kernel's receiving threads.

| | The leader | All three relays | Of that, the kernel |
|---|---|---|---|
| Sockets | 153, 126, 149 | 216, 166, 201 | 142, 112, 130 |
| **AF_PACKET, `sendmmsg`** | **131, 113, 126** | **194, 162, 182** | **118, 102, 109** |
| AF_XDP for sending only (`tried/raw-sends-by-af-xdp.patch`) | 121, 114, 112 | 179, 170, 165 | 102, 97, 95 |
| Full AF_XDP, one later run | 67 | 106 | 50 |

So a leader's tick costs 0.85 to 0.90 of what it did, and the mesh's 0.90 to 0.98. Standbys gain nothing, and at this light load they are a third of the total.
By `perf`, at 45 matches, a player's datagram costs about 4.7 µs by UDP, 2.6 by AF_PACKET and 1.4 to 1.6 by AF_XDP. A tenth of the UDP figure is a BPF hook of that machine's own.
`compare --io sockets,raw` on the same four cores had no room for 15 matches a relay. With 8, where fixed costs rule, its one round of three that counted gave 0.97.

The plan was to reuse `SendQueue`, and it is the faster by about 8 µs a tick. It was not kept:

- It takes a queue of the interface for each thread. A container's veth has one, so only the first thread would gain.
- Without `CAP_IPC_LOCK` its memory counts against 8 MiB that all of a user's processes share. The patch cuts it to 256 frames for that.
- It skips the interface's `tc` hooks, where some container networks translate addresses and enforce policy. No table that we can read shows those.
- A second relay on the interface would wait 3 s for a queue, and not get it.

It could still go first where a thread can have it, at the price of the third point. `PACKET_QDISC_BYPASS` has that price too, and the qdisc was only a tenth of the cost.
The routes, the headers (`Addresser`) and the proof are shared with AF_XDP.

Trunks keep to the socket. A run of their datagrams crosses the kernel as one, they stay under IPsec, and a broken path cannot disturb a group.
A datagram's kind is known only once it is written, so each is copied once (`Draft`).

## NAT and firewalls

| Where | What happens |
|---|---|
| Outside the relay's namespace: a published port, a cloud's NAT, a security group | They see the same packets as before |
| The host drops or misroutes all raw packets | The [proof](io-auto.md) never succeeds, or convicts the path |
| **The relay's own namespace translates some players**, as in a redirect from port 443 | The socket shows the translated address, the raw reply leaves from the wrong port, and the player drops it |

The proof cannot see the last case: peers answer, and so do most players (F1550). Reading the NAT's rules needs `CAP_NET_ADMIN`. But netfilter's NAT and its stateful rules both need connection tracking, and anyone may read
`nf_conntrack_count`, which is kept for each namespace. While it is above 0, or hidden, the routes' thread hands out no next hops, and everything takes the socket. That thread looks at least every 2 s.

The rule is too careful. It shuts out Docker's user-defined networks, whose DNS is a NAT inside the container, and most hosts' own namespaces under Kubernetes. A finer one was not built:
send each link's Welcome by the socket with `SOF_TIMESTAMPING_TX_SCHED`, which should hand the packet back as translated, and go raw only to links whose headers came back unchanged.
Sending by the socket to whoever repeats a Hello was rejected, since each such player would first stall.

Full AF_XDP has the same hole, and no such rule (F1551, from reading the code): a redirected datagram arrives by the socket, and its answer leaves by AF_XDP.

## Faults, on real relays

| | Result |
|---|---|
| The leader is killed and restarted | No violation, and no path is convicted |
| One relay's raw packets are dropped, all or only players' | Its matches are handed off, with frame gaps of at most 34 ms, and it goes back to sockets |
| Every relay's, all or only players' | Players wait about 1.6 s, with no takeover and no violation. With the fall back disabled they got 0.2 frames a second |
| Two threads on a bridged veth with one queue; then a stateful rule is added | Both are proved, and `mesh check` finds no problem; 3 s later the status says `sockets`, and why |

The first test of a broken path dropped packets whose IP id was 0, taking those for ours. The kernel's have 0 too, so it cut the relay off, and passed for the wrong reason.

Nothing has run on a real card or in a real container. There the host's bridge and NAT also run inside each send, so the same microseconds are a smaller share.

## What is left in the kernel

Samples of a leading thread with raw sends, unpinned, at 70 matches:

| | Share | |
|---|---|---|
| `sendmmsg` | 33% | A third of it allocates buffers, which the lab's other core has just freed |
| `recvmmsg` | 19% | Stamps and control messages are under a tenth of it, and the rewind needs the stamps |
| `sched_setaffinity` | 4% | `ProcessHost::Core` pins and frees the thread about once a beat (F1552). `cpus` avoids it. Staying pinned through a sleep would keep a thread from waking on a free core |
| Waking and awaiting children | 3% | |
| The rest | 1% | |

On AF_XDP the same thread spends 21% in `sendto`, 3% in asking its empty socket, and 2% in `sched_setaffinity`. None of these was changed.
