# F19: peers worked out a relay's ports and role from their own file

**Found by** the independent tests of the operator's procedures (three scripts) and of the clients (two). Raising `threads`, which the manual
advises for late ticks, lost half of a crashed relay's matches, left others beyond the API's reach, voided tickets, and cut off players behind
entry relays. A relay that had been moved to another site took seats that `sites` forbade.

**Cause.** A match's port at a relay is `1 + lane % threads`. Three parties worked that out, each from another count: the relay from what it
ran, its peers from their file, and a ticket from the day of its issue. A change of `threads` needs a restart, so they are bound to differ for a while.

**Fix.**

- Beacons carry `threads`. The mesh that a control plane uses, and gives its shards and the API, is the file with those counts put in
  (`Watch::as_run`). The last count is kept while a relay is down, since a partition must not change the ports of a running group.
- A link that ends at another shard than its lane's is served there, as at a relay with no seat: see [F27](F27-answers-to-the-wrong-shard.md).
- An invitation names the site that the authority takes the relay to be on. A relay refuses it if that is wrong, if it is an entry relay, or if it came to
  the wrong shard. Giving up a seat that a new file forbids came with [F20](F20-two-seats-on-one-site.md).

**Options that were dropped.**

| Option | Why not |
|---|---|
| Put the port in each seat's token | Exact for seats, but invitations, tickets and forwarded inputs would still need the count |
| Announce the site and role too | A relay's refusal needs no news to have spread, and covers the same cases |
| Announce the public address | A host often resolves its own name to a private address, which would then spread to every ticket |

The API made tickets from its own copy of the file, so spectators' and entry tickets would still have named closed ports. That was found by listing
the callers of `port_for`, and no script shows it. It now asks for the control plane's view.

**Left.** With fewer threads, an old ticket can name only ports that are closed. Connected players play on, and rejoining needs a reissued ticket.

**Cost.** A byte in each beacon.

**Tests.** `Threads.*` and `AMovedRelay.*` in `tests/stories/edits_test.cpp`. The four of `Threads` failed before the fix.
