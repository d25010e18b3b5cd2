# Rotating the mesh secret

Every trunk key and every ticket derives from one secret, and relays reload their file at different moments.
With a single secret, a reloaded relay is deaf to the others, and no running match's player can open a new link.
The first version therefore refused the change and asked for a restart, which meant stopping the whole mesh.

Two ways out were weighed. Only the second was built.

- **A key number in each ticket and trunk header.** The receiver knows at once which secret to use. It changes
  two wire formats, and gives operators numbers to keep straight.
- **A second secret that is accepted and never sent with.** The receiver tries both, but only for a Hello or for
  the first datagram of a trunk's run: established traffic already has its key. Outside a rotation it costs nothing.

A rotation is three reloads: add, swap, remove. Relays one step apart always share a secret in each direction.
A reload that changes `secret` in any other way is refused, so a skipped step is a message and not a partition.

Two things needed care. Trunks decrypt in place, so the first try is on a copy. And a reload must keep the
inbound runs whose secret is still accepted: dropping them would forget which datagrams have been seen.
