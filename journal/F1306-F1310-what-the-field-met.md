# F1306, F1307, F1308 and F1310: old processors, slow names, slow disks and the kernel's caches

**Found by** a trial of players' and operators' surroundings. Each has a script in `field`.

## F1306: a processor without SSSE3 or AES-NI

The client decoded deltas with `pshufb` and never asked. It now asks, and takes the plain steps that ARM64 uses. The test is one load and one branch for each delta.
A relay's cipher library has no routines without AES-NI, and crashed on its first key. The relay now exits with 1 and says what it lacks.
Falling back to Nettle was the other way. That would link two ciphers into the relay and put an indirect call in each datagram, to serve machines that are misconfigured and could hold few matches.
`tests/ports/run` has both under QEMU's `kvm64`. No real machine of that age was tried, nor the Windows library on one.

## F1307: a name server that takes 5 s

A call had 5 s to open, with its look-up, and the next call began another. Now the 5 s begin with the address, and the resolver's own limit ends a look-up. Other gateways are still dialed meanwhile.
That alone would have let the player in, and thrown it out at its first lost connection, since a redial waited 5 s and a player times out after 5. So a name's last good answer is dialed at once, while the next is sought.
The price is one wasted dial when a gateway's address has changed. The kept answer has no test of its own.

**Not done:** networks on which UDP works badly, though not so badly that the client falls back.

## F1308: creations with an id, at 300 ms a sync

A home put its row and listed the key's rows in one batch, and then read them in a second. That one holds other matches' writes, so a read waited for their syncs, and a round took two turns of the disk.
The first round had 3 s. A repeat fared worse, which had not been traced: it finds the first attempt's claim, and must outbid it, so it needed two rounds in the same 3 s. That also explains "another request is under way".

- The read now goes in the same batch, for the row that was put and the first ballot's binding. Only a later ballot's binding takes a second. A batch succeeds or is redone whole, so no read shows a row that was not kept.
- Once most homes have answered at all, the request has its whole 9 s. Dead homes still get their refusal after 3.
- The refusals name slow disks, and an attempt that was cut short.

`mesh check` still does not name a disk that is slow and has not failed.

## F1310: reclaimable slabs

`slab_reclaimable` is taken off a control group's use, as page cache is, both for admission and for the watch on leaks. Version 1 of control groups does not tell that figure apart, so nothing changes there.
