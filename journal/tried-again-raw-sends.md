# Raw sends, tried again in Docker's layout

[Raw sends](raw-sends.md) must leave no player worse off than sockets. Three real relays of two threads ran with only `CAP_NET_RAW`, each in a namespace behind a bridge,
with masquerading and published ports by nftables in the namespace around it. No real container was run. Four players of one match sat outside, on the host, on the same bridge and
in the relay's own namespace. All four came by the published address. Each fault struck all three relays, so that no handoff could hide it.
The interface's packet count, less the IP stack's, showed whether packets really went raw.

| Case | Longest wait for a frame, raw | On sockets |
|---|---|---|
| IPv4; IPv6; an MTU of 576 | 36 ms | 34 ms |
| Three addresses on the interface; the public one on `lo`, with a neighbour that goes straight to it and a player on loopback | 33 ms | not run |
| No capability: it uses sockets, and says why | 33 ms | |
| The gateway's or the relay's MAC changes, and ARP tells | 35 ms | 37 ms |
| The gateway's changes silently, with the kernel's neighbour timers cut to 1 s (three runs) | 3.9 to 4.5 s | 3.5 to 4.6 s |
| The same with the default timers, which are drawn at random (one run) | 34 s | 15 s |
| The interface is down for 0.5 s; its carrier is | 0.58 s; 1.02 s | 0.58 s; 1.03 s |
| It is deleted and made again | 0.13 s (F1556) | 0.10 s |
| **It leaves the namespace and comes back with its index** | **1.50 s**, mended to 0.17 s (F1554) | 0.38 s, then 0.18 s |
| NAT is added inside during play, for those already playing | 38 ms | 38 ms |
| A player who joins by that NAT at once (three runs) | joins up to 1.3 s late, once in the three | on time |
| **One player of five depends on a stateless rewrite inside** | **joins 4.9 s late, by another relay** (F1555) | on time |

At an MTU of 576 the players' frames probably all fitted, so that row says little of large ones. Games' processes hold no capability.

## Finds

**F1553, mended.** Without nftables two tests of `tests/xdp_trial/raw_sends_test.cpp` failed in mid-trial. They now skip, as those of `tests/xdp` do. Without root all of them already skipped.

**F1554, mended.** The kernel unbinds a packet socket when its interface leaves the namespace. If that comes back with the same index, the routes fit again and every send fails with `ENXIO`.
Players waited for the proof to convict, and the relay then logged `datagrams_dropped` every second. The socket now binds again on that error. A send that works costs nothing more.
The first try missed it, because the index was taken in the other namespace, and so changed.

**F1555, open.** A stateless rule that rewrites some players' port leaves no tracked connection, so raw answers leave from the wrong port. If such players are most of a thread's, the proof convicts (1.9 s).
If they are few, it never does. IPsec for some players should act alike, and was not run. The cure is to judge each link, as raw-sends.md sketches, or at least to give the socket to a link whose Hello repeats.

**F1556, open.** After the interface is made again with a new index, everything takes the socket until a restart, but the status still says `raw-sends`. It costs only speed.
