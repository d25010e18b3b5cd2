# Wires between a machine's bots and its relays

**Problem.** A launch puts 470 matches, their relay, an entry relay and all their bots on each 8-core machine. On loopback that needed
about 8.3 cores. Over half of the bots' time and three quarters of the relay's was the kernel's UDP path, at 4 µs for each datagram sent.

All figures are from a busy Zen 5, with one such machine on eight cores and two more relays beside it. It had 355 matches, of which 22%
were led elsewhere and so went through the entry relay. They are cores, over 6 s.

| Option | Bots | Relay | Entry relay |
|---|---|---|---|
| Loopback, as it was (two runs) | 2.34, 2.45 | 1.28, 1.37 | 0.37, 0.36 |
| Bots read from a ring, and a thread has one socket where it had three (two runs) | 2.16, 2.16 | 1.32, 1.33 | 0.41, 0.39 |
| That, with half as many bots' threads (two runs) | 1.99, 2.00 | 1.33, 1.30 | 0.42, 0.37 |
| **That, with a turn every 2 ms instead of 1** (two runs); kept for loopback | 1.97, 1.95 | 1.31, 1.28 | 0.36, 0.38 |
| A wire to the relay, each end polled from a 100 µs timer | 1.22, and about 0.6 in interrupts | 0.44 | 0.69 |
| A wire to the relay, each end polled at once by the sender | 1.56 | 0.41 | 0.39 |
| **The same, and a wire to the entry relay**, under `perf` | 1.86 | 0.52 | 0.20 |

With both wires, 470 matches took 2.2, 0.58 and 0.23 cores, and held the service level in a run of 20 s with no fault.

**Chosen.** A *wire* is a veth pair. The relay runs its ordinary AF_XDP back end on one end. Bots write whole packets into an AF_XDP
queue on the other, and an XDP program copies their frames into a ring. Neither end has a polling thread, so one system call takes a bot's
packet through the relay's program, brings a frame back in its buffer, and frees that on the core that made it. Trunks still use the relay's socket.

An interface takes one relay, so the entry relay has a wire of its own. Each has its own /16 for the bots, so that the routes tell them apart.

**What it costs.** The relays' receiving is charged to the bots, so a fleet's `matches_per_core` on wires flatters the relays. The benchmark
does not use them. Turns of 2 ms add up to 1 ms of jitter to what bots send. Fewer threads gained as much without that, but had made bots
late on a full machine ([cheap-bots.md](cheap-bots.md)).

**Left out.**

| Idea | Result |
|---|---|
| Raw sockets, to skip UDP's own layer | 3,770 and 3,970 ns a datagram, against 3,720 and 3,910 |
| A connected socket for each bot | 3,400 and 3,590 ns at best, with one socket. It cannot batch |
| Segmentation offload | Not built. It needs one address for many bots, and would make the relay's receiving unrealistically cheap |
| AF_XDP for the relay alone, with bots on sockets in a namespace | On a launch machine with 400 matches, the relay halved, but bots took 3 cores and the entry relay was saturated |

**Wrong guesses.** That the wire would take the kernel's share to two fifths at once: moderated polling, as advised for cards, only moved the work into
interrupts. And that a ring with a third of a second's room was enough for bots. Starved ones had overflowed that before, so the rings grew instead.
