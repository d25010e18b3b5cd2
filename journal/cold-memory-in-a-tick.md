# The log, the ledger and cold memory

A profile of three real relays with 150 matches had 34 µs a tick in the match threads, outside the kernel. Sorted by inlined line, nearly all that stood out was waiting for memory: 3.5 µs in fetching ahead, and the rest where nothing had been fetched.
Ratios are of that time, measured as in [trained-build.md](trained-build.md) unless they say otherwise. The aim was to take the referee, ledger, log and fetching from about 17 µs to 10. **It is missed:** these changes take about 2.5, and the trained build about as much again from the whole thread.

| Change | Before | By itself |
|---|---|---|
| A standby keeps a bookmark of its ledger for each batch, not a copy. With it: no division for a punctual input, no allocation for `has_time` | 0.8 µs, most of it 8 KB of rulings. Every kept event was copied too | 0.965, 0.989 |
| All of `Authority` is fetched. A stretch was cut at 2,048 bytes | 0.4 µs in two lines | 0.972, one round |
| A standby's routine append skips the scheduler, and fetches only the log's end | | 0.983, one round |
| The census fetches a few seats ahead, in four steps | 0.55 µs in four functions | 0.987, one round. They fell to about 0.25 |
| The inbox is fetched first | | 0.986 ± 0.013, by beats |
| Links for their frames; open ticks and rulings each tick; the newest view; standbys that share a replay | About 1.5 µs of 43 | 0.973, 0.989, 0.974, 0.965 |

One round is good to 2% at best, so the middle rows are not proved by their ratios. They stay because their lines left the profile, or because they only remove work.

## What failed

These were switched at random for each beat of one real relay, for 50 s, which is good to 1.3%.

| Idea | Time |
|---|---|
| Not fetching again after the child has run | **1.063.** A rig without a child had shown 1.00. The child's turn leaves the shard cold |
| Four more sips in each turn | 0.996 |
| Those, with sips of exactly 16 or 32 lines | 1.034, 0.990 |
| `prefetcht1` | 0.991 |

Wrong guesses at measuring: two meshes pinned to the same cores differ by 10% with the same build, perhaps because their beats coincide and one pays for the cold caches. Switching every 50 or 120 ms was no better, since the machine's speed moves by 20 to 30% at that scale.

## Not built

- **A standby's row,** which answers appends and gives its seat sixteen at once. Beyond skipping the scheduler it would save about 20 lines of memory for each append: 0.3 µs a tick, by estimate. The seat's log would then lag what it had acknowledged, and every vote, spectator and tape would have to flush the row first.
- **One block of inputs.** Coding ticks and reading them in the child is about 0.9 µs over three seats. A plain block is 400 bytes a tick where Skyline Brawl's coded one is about a third of that, and a rewind sends it again, so the lines would probably cost what the coding does.
- **Fewer clock reads.** They are 0.45 µs, and the largest caller has 0.09.

## The other threads

They took 6.7 µs a tick at 50 matches a relay, and 25 while matches were being created. In steady play the control thread has 4.0 of that, which is 1.2% of a core for each relay.
Its largest parts are waking, and reading the kernel's receiving threads' clocks 20 times a second. Neither grows with matches, so nothing was changed.
