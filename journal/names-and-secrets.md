# DNS names, and secrets in files of their own

## The problem

In a cloud a relay comes back with another IP address, and secrets come from a store that mounts each as a file. The mesh file
took numeric addresses and inline secrets only, so every moved relay meant an edit and a reload on every machine.

## Names

Three designs were weighed. Only the last was built, since the others fail a requirement outright.

| Design | Why not |
|---|---|
| Resolve while parsing the file | A dead pod has no record, so it would stop every other relay from starting or reloading. Every command would wait for DNS. Two relays that resolve at different moments would have different fingerprints. |
| Learn a peer's address from the source of its authenticated datagrams | Whoever replays a datagram first from elsewhere could divert a trunk, and it does not give the address for players. |
| Keep names as text, and resolve beside the relay | Chosen. |

The parser looks nothing up, and the fingerprint hashes the names. Homes and the layout never depended on addresses. `Resolver`
asks `getaddrinfo` on up to 16 threads, and the process's main thread, which otherwise waits for signals, hands the control plane a
mesh with numeric addresses when an answer changes. The core never sees a name.

- **The threads are detached.** `getaddrinfo` cannot be interrupted, and joining would let a dead resolver eat a grace period.
- **A failure keeps the last address.** An outage of DNS then costs nothing. Sending to a stale address is safe, since trunks are
  authenticated and name both ends.
- **A new address is not a whole reload**, which writes the `layout` file. A hung disk would then have hung the thread that takes SIGTERM.
- **An unresolved peer is 0.0.0.0, and trunks drop what is for it.** Linux delivers that address to the machine itself. The first draft
  refused to open the trunk instead, but receiving from such a peer needs it for receipts.
- **Polling, not TTLs**, which `getaddrinfo` does not give. The period grows with the number of names, so that a relay asks at most
  20 times a second while names resolve. In a mesh of 1,000 names a move may take 50 s to be noticed; a SIGHUP asks at once.

A ticket may name a relay whose `address` has not resolved on the issuer. To the client that is a dead relay. Making readiness wait for
the relay's own name was rejected: by default Kubernetes publishes a pod's name only once it is ready.

## Secrets

Messages about a secret's file quote neither its content nor its path, because the likeliest mistake is to rename the key to
`secret_file` and leave the value. Only regular files are read: a pipe would hang the second reload. The fingerprint covers the values,
not where they came from, so `mesh check` still names a relay that missed a rotation.
