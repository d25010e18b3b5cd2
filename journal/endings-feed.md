# The feed of endings, and retention

**Problem.** A backend must learn how every match ended from one cursor, at 400 a second from 1,000 relays, while relays
restart, disks come back empty or old, and sites fail. Results live on five homes each, in no common order, and no
coordinator may be on the path of saving one.

## Who puts them in order

| Option | Why not |
|---|---|
| Read every relay, with a position for each | A 12 KB cursor, 1,000 messages a poll, and every ending five times |
| A cursor in time | Needs relays' calendars to be right, and a repaired copy is either old (missed) or new (repeated) |
| One Raft log on disk | Exactly once, but a voter whose disk is restored breaks it, and a majority must be up |
| A version vector over the keepers' runs | No repeats at failover, but the cursor grows with every restart, for ever |
| Every home logs; three keepers pull all logs and drop repeats (built) | At least once |

Only the last was built. It has one mechanism: a log with a unique index, read from a mark. Homes write it in the result's
transaction, so there is no outbox and no acknowledgement. Keepers poll, so there is no message whose loss matters. Repair
logs what it fetches, so an ending lasts as long as any copy of its result.

**A mark is a position and a hash of the log up to it.** The first plan gave each run of a relay a random timeline, and went
wrong when a corrupt file is replaced under a running process. With the hash no id is needed: an emptied, restored or
salvaged log does not fit, and the same chain finds a rotten row.

**Changing keepers.** Keepers pull each other too, and the page that ends a keeper's log says how far it covers the others'.
So a reader that has caught up holds a true mark in all three.

## Measured

`mesh_scale feed`: 48 sites, 400 results a second for 20 s, a reader polling every 100 ms, and its keeper's site killed
half way. These are real control planes on a simulated network and disk.

| Relays | Missed | Repeated | Median delay | Longest | One keeper |
|---|---|---|---|---|---|
| 200, pages of 32 from everyone (commit 0a28d1c) | 0 | 2,527 | 0.46 s | 2.5 s | 89 kB/s sent, 1.0% of a core |
| 200, pages of 400 from keepers | 0 | 134 | 0.37 s | 2.0 s | 92 kB/s, 0.9% |
| 1,000 | 0 | 320 | 0.66 s | 1.9 s | 116 kB/s, 2.1% |

The first row was a surprise that no small test showed. Pages shrink in a large mesh so that 128 of them fit a socket, but a
keeper's log grows at the whole mesh's rate, and 32 a round trip across an ocean is 160 a second. Nothing was missed, and the
repeats would have grown without limit.

On three real relays, 80,047 matches at 400 a second each came once, 0.09 s after their end at the median and 0.15 s at p99.

## Lost matches

Homes presumed a match lost only when asked, and remembered it only in memory. But matches are lost exactly when several
relays die together, which on a mesh of three is all their homes. So a home now writes a row at a match's birth, before the
note that tickets wait for, and looks up by itself whatever falls silent. A match known only from the disk is kept out of
answers for 15 s, or a restarted home would have spoken for a live one. The simulator checks every match of every seed
against the feed; without that looking up, 16 of 200 seeds fail.

An ending is logged when a home stores the result, not when it is settled: if the word that it is settled is lost, nothing
repeats it.

## Retention

An expired result is emptied, and keeps its row. Digests are over ids, so repair sees no difference, and an empty disk gets
the empty row. Deleting the row would have needed a date in every match id, or "no such match" for matches that existed.

- Age by a relay's running time can never expire early, but a relay that was down for a week would serve what the others
  had dropped. So it is by the calendar, and it takes two homes and no copy to say "expired". A wrong calendar still empties
  that home's copies, and repair may pass those on to an empty disk.
- Repair carries a copy's age. Otherwise a fleet that replaces its machines weekly would never expire anything.
- `UPDATE ... SET result = x''` freed nothing: the second 2,000 results grew the file by 84% of what the first did. SQLite
  merges pages on a delete, so the row is deleted and inserted.
- At first a home answered "expired" from the date, up to a second before the row was emptied. An independent check raised
  the period in that second, and the result came back. The row is now emptied and synced first.
- Converting a file of the first release rewrites no row: 0.5 s for a million, to build one index. Their endings are
  logged afterwards, in the background.

## A home that is draining

It used to leave lost matches to the others. Once a drain could wait 15 s for a seat, a draining home with the only disk that knew
of a match reported it after that wait, a restart and 15 s more (seed 88624). It now keeps looking until it exits.

## A match that only an orphan knows of

Seed 40048597 bore a match inside a partition, where only the authority's own home could note it, and then emptied that disk. The standby lived on for five
minutes, and nobody reported the loss. Tickets could wait for two homes without limit, but then slow disks would stop all creation. The authority could mint
an id whose homes it can reach, but it does not know of a partition that is 400 ms old. Instead a seat that has heard no authority for 5 s has its own relay
watch the match, as a home would. A seat that was merely replaced costs one look-up.

The same reading found that an authority whose thread had stalled could describe its match after a successor had saved it, so that a result which one relay
had given was "still running" at another. My first story for it passed on the old code: a relay that wakes steps down before its control thread can ask. It takes
a stalled shard under a running control thread. An authority now answers only within its lease, and the simulator holds every run to this.

Neither cure was enough, as 360,000 seeds showed. In one (51653192) both seats died within 5 s, so no orphan was left. A birth that two homes have not
noted after 350 ms is now noted by the seats' relays as well. In ten the answer was still "running". The four that I traced had a machine suspended with its clock, so that
it woke with a lease. I could have excused those, as promises 1 and 4 do. But "running" need not rest on a clock at all: either all homes but one lack the
result, or the authority confirms a tick that it began after the question. The first is the usual case, and spares the visit to the authority.
