# F192: on generic XDP, the lab's network joined datagrams

**Found by** an attempt to show the run of [K33](K33-seen-once.md) that never ended, with a build that is forced to attach in generic mode.

**How it showed.** `restarts.toml` with 40 matches had 67 to 78% of its frames on time, and 733 to 1,116 creations refused, in three runs. One relay counted 1,727 bad datagrams. With the program in the driver it had 99.98%, and no refusal.

**Cause.** A socket sends a run of equal datagrams as one packet, for the card to cut up. A veth passed that on whole, and the generic program took it for one datagram, which failed its check.

**Fix.** The lab's end of each veth cuts runs up, as a card does. With that set on both ends, the same trial had 99.97% of its frames on time, and no refusal.

**A wrong guess.** That the kernel joined them on receipt, for the port's ordinary socket. Turning that off changed nothing.

**Still open.** The program cannot see where a run is to be cut, and no fix in the relay was tried. A relay on generic XDP loses such runs from any sender that reaches it through virtual interfaces alone, such as a relay on sockets in another container of the same machine.

**Test.** `Hosts.ARunOfDatagramsArrivesApartAboveTheDriver`, which failed before. Its second half puts the setting back, and is expected to fail.
