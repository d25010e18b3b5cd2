# A relay's threads

## The problem

A frame is late after 4 ms, and only one in a thousand may be. So a shard's thread must never wait: not for a lock, the
disk, the log, or a core. And the lab runs 48 relays on one machine, so one with nothing to do must cost almost nothing.

## Between threads

Shards and the control plane exchange messages through single-producer rings of about fifty lines. moodycamel's
ReaderWriterQueue was the library candidate. It orders by fences and turns ThreadSanitizer off inside itself, and it
either allocates or fails when full, while orders must be neither lost nor reordered. Ours keeps the overflow on the
sender's side.

Nothing wakes a shard but its timer. A shard rings the control thread only for news that somebody is waiting for, not for
load or tallies. The control thread waits on its socket while that is quiet, and reads it every 4 ms while it is not.

An idle relay, as a share of one core, over 5 s:

| Mesh | Shard | Control | The game's watchdog | In all | Resident |
|---|---|---|---|---|---|
| 3 relays | 0.94% | 0.31% | 0.20% | 1.5% | 22 MiB |
| 48 relays | 0.53% | 0.77% | 0.17% | 1.6% | 22 MiB |

A shard reports as idle only the sleep that it asked for. Time spent waiting for a core after the timer fired counts as
busy, because no match could have had it, so a relay on a crowded machine offers the mesh less.

## Getting a core

Four trials of 90 matches ran side by side on a machine with over twice as many runnable threads as cores. Frames on
time, in four rounds:

| Shards run with | | | | |
|---|---|---|---|---|
| Nothing special | 94.1% | 96.7% | 90.0% | 90.5% |
| A 0.5 ms scheduler slice | 97.6% | 95.1% | 96.8% | 87.6% |
| Nice -10 | 98.5% | 99.5% | 99.2% | 98.8% |
| Both | 99.6% | 99.4% | 99.3% | 98.4% |

The slice was the hope, since it needs no privilege, and it did nothing reliable. Nice stayed. A real-time policy was not
tried: an overloaded shard would then starve the control thread that has to report the overload.

That verdict on the slice was wrong: 0.5 ms is shorter than a turn, so the shard got the core and then lost it. Three threads
that work 0.7 ms in every 2.08, beside four busy loops on four cores, and the share of turns that ended over 4 ms late:

| | | | |
|---|---|---|---|
| Nothing special | 8.3% | 8.1% | 1.3% |
| Nice -10 | 0.1% | 10.7% | 10.3% |
| Nice -10, a 0.5 ms slice | 1.7% | 2.0% | 1.2% |
| Nice -10, a 1.5 ms slice | 0.1% | 0.1% | 0.1% |
| A 1.5 ms slice alone | 0.1% | 0.0% | 0.0% |
| `SCHED_FIFO` | 0.0% | 0.0% | 0.0% |

Shards now ask for 1.5 ms. With 1.4 ms of work only `SCHED_FIFO` kept time, because the fair scheduler left two of the three on
one core. It is still not used: a game that hangs would hold its core against the watchdog, and on every seat at once. Shards
that busy should be pinned. That was later reversed, when pinned shards proved to lose their cores to the relay's own threads: see
[a full house](full-house.md).

The control thread used to follow every datagram with a 4 ms poll. It now does so only when two come close together. Other
changes added wake-ups at the same time, so the gain was not measured; the whole thread is 2% of a one-shard relay.
