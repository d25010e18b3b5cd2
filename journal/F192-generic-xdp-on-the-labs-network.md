# F192: on generic XDP, the lab's network joined datagrams

**Found by** an attempt to show the run of [K33](K33-seen-once.md) that never ended, with a build that is forced to attach in generic mode.

**How it showed.** `restarts.toml` with 40 matches had 67 to 78% of its frames on time, and 733 to 1,116 creations refused, in three runs. One relay counted 1,727 bad datagrams. With the program in the driver it had 99.98%, and no refusal.

**Cause.** A socket sends a run of equal datagrams as one packet, for the card to cut up. A veth passed that on whole, and the generic program took it for one datagram, which failed its check.

**Fix.** The lab's end of each veth cuts runs up, as a card does. With that set on both ends, the same trial had 99.97% of its frames on time, and no refusal.

**A wrong guess.** That the kernel joined them on receipt, for the port's ordinary socket. Turning that off changed nothing.

**The relay's own fix** came with F257, where a card's GRO joins datagrams below a stacked interface. The program cannot see where a run is to be cut, nor that it is one.

| Option | Verdict |
|---|---|
| Above the driver, receive only through the socket | Sure, but it gives up the fast path's receiving half on `ena` and `gve` as they come. Not built |
| A `tc` program, which sees `gso_size` | Only from Linux 6.6 does it go when the process does. Not built |
| No `UDP_GRO` on the port's socket | Mends F257 alone |
| **Above the driver, take only packets whose UDP checksum holds** | A run has the pseudo-header's sum or its first datagram's, so it goes to the socket, which cuts it. One run in 65,536 passes by chance and is lost. Single datagrams from a local sender that leaves checksums unfinished take the socket too |

**Tests.** `Hosts.ARunOfDatagramsArrivesApartAboveTheDriver`, which failed before, and `Hosts.SingleDatagramsOfAnySize...`.
