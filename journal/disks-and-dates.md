# Wrong dates, full disks and hung disks

## One relay could expire a result for everyone

**Problem.** One flipped bit in each date on one relay, and then two replaced disks, destroyed 11 to 13 of 20 fresh results. The
relay emptied its copies, and repair copied the empty marks. Audit seed 63250 was the same fault the other way: a date 50 days
ahead kept a result past its retention. The kind is wider than the disk. A calendar that is ahead when it is read, one that was
behind when it was written, and a mistyped `retention_days` in one relay's file all end the same way, and each also trimmed that
keeper's feed.

| Option | Verdict |
|---|---|
| Repair prefers a live copy to an empty mark | Digests cover ids alone, so nobody notices the difference. It would also bring back what a backup holds |
| Homes vote on each expiry | A round trip for each of 400 results a second. And repair copies a wrong date to a new disk, which then casts the second vote |
| Keep the date twice, or correct it | Saves a row that repair would bring back anyway, with a second mechanism |
| The checksum covers the date; the calendar and the retention are medians of the sites | Built |

The first three were reasoned about, not built. With the last, a damaged date is a damaged row like any other, and the store has
no clock: each job carries the agreed date. Beacons carry the votes, about ten bytes each. With no agreement nothing expires, and
a new row waits for its date.

My first version believed the median as soon as two sites had been heard. After a reload of every relay, beacons that were
still in flight voted for the old retention, and a restored home served a result that the others had called expired. So for two
seconds after a start or a change, a home says nothing of a copy that is due by its own view.

Dates that 0.2.1 wrote are trusted once, at the upgrade, unless they are absurd. Starting every age afresh would have kept
results for up to twice their retention.

## A full disk

Reads failed because the store closed its file after a failed write, and opening it needs room. It now rolls back instead. Deleting
rows needs room in the log too. Allocating the log and the file ahead would be proof against another program that fills the disk
again, but not every file system keeps that promise, so a plain reserve file is deleted instead. If something else takes that room
as well, expiry waits for it, and reads go on.

The mesh refuses matches when any slot has under two homes with room, and not when the founder's own disk is low, which says
nothing of the homes. `/readyz` stays 200: disks fill together, and a load balancer would otherwise cut off every read. A mesh
that refuses matches writes nothing, and would never see a disk recover, so a failing disk is probed each second. Keepers with a
failing disk used to fall silent so that readers moved on; now they do so only while a better keeper is up.

## A hung disk

A hang fails no job, so the control plane times the silence. It counts beats and not time, so a paused process does not blame its
disk. The exit waited to join the disk's threads; they now own their state, and are left behind after a second.

## An edit that removes five homes

Surviving it would need trunks to relays that are not in the file, and that the docs have told the operator to drain. Refusing
needs only the last layout, which is kept on disk so that a restart is checked too. A second edit is held to the layout
under which the relay last caught up; that part is in memory, so two restarts in quick succession are not caught.

## Results that outlived their retention

The audit found two causes. A read empties a copy that is due, so neither showed unless something else had happened too.

**Copies were emptied late.** A block of 256 rows was read again only after a hundredth of the retention, to bound the cost of the blocks that repair fills with
every age. That is 2 s in the audit and 7 hours for 30 days, and lifting the retention meanwhile brought the copy back. Blocks now rest only while more than 32 are due at once.
I considered finishing the old retention's work after it is lifted. But lifting it is how an operator stops a mistyped one, so that must stay immediate. A large disk that was refilled
therefore still empties late. The audit's own case, of 2.4 s, fits this and was not traced further.

**A copy was dated twice.** A home that had just restarted had no agreed calendar, and stored a copy with no date. It dated it a second later. A corruption then cost the file its log,
the row was salvaged without the date, and repair spread the new one, 36 s later than the rest (seeds 110024 and 110030). The result is now sent with the sender's date. Dating
every copy so would let one relay's wrong calendar expire them all, so a home uses it only if it has none of its own, or if two homes hold the result already.
