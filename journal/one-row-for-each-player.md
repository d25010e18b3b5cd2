# One row for each player

**Problem.** Inputs, frames and the cipher took about 14.5 of a tick's 42 µs outside the kernel, with all fetching ahead, and the aim was 8. **It is missed: they take about 12,** by the ratios below.

A profile of real relays on AF_XDP (30 matches each, a busy Zen 5 virtual machine, `cpu-clock`, sorted by name and scaled to 42 µs):

| Part | µs |
|---|---|
| Waiting in the instructions that fetch ahead, for all of a match and not only its players | 4.3 |
| Inputs, from the batch to the referee | 3.5 |
| Frames | 3.0 |
| The cipher | 2.8 |
| Deltas | 0.9 |

## What was built

**Rows** (`session/row.h`, `session/stream.h`). A player's state lay in two vectors and about 11 cache lines. It is now one `Row` of 7, which owns it: there is no cache and no second path.
The same `send_frame` serves players behind entry relays, every scope of view and any input. Events, commands, detours and the end hang off the row in an `Annex`, and one flag says whether a frame must look there.
What large frames leave behind is a `StreamTrouble`, which most streams never get. Until then they all read one shared empty one, so an overloaded relay, whose frames are all planned by the full rules, meets no cold line for it.

- `Sessions::turn_of` says once whether a player is offered a frame. After it only the player's own path can refuse.
- The shape of the frame for all who keep step is stated once for the match. It used to be the first such player's full plan. `rows_test.cpp` holds the two equal.
- A row keeps the leads of 16 inputs, not 64. A frame whose last heard input is further back than that has no lead, which the protocol allows.

**The cipher's calls.** ipsec-mb reads the nonce, the header and the payload with one wide load each, and we had just written each in several stores. Such a load waits until all earlier stores have reached the cache.
Sealing in a hot loop, in ns:

| | 25 bytes | 110 bytes |
|---|---|---|
| Written in place and sealed at once, as it was | 46 | 50 |
| From a payload that was written earlier | 48 | 51 |
| That, with nonce and header as one store each | 27 | 42 |
| All written earlier | 26 | 29 |

So the nonce is one store, a match's frames are staged and then sealed into their packets, and an inbox is decrypted before any of it is read. With that went smaller things:
a link's counters lie in its first two lines (15 lines for each link, from 17), a frame's confirmed delta is made once and not for each baseline, and the sweep for idle links reads only slots.

## What each gained

| | `tidewater-logic-cost`, µs | Against the row before | Real relays' own code, by samples |
|---|---|---|---|
| 5e179ca9 | 30.1 | | 1 |
| Rows | 28.8 | 0.96 (0.92 to 0.97) | 0.99 |
| The cipher's calls, and the rest | 28.2 | 0.98 (0.96 to 0.99) | 0.96 |

The first columns are means of four cores, with the three builds at once on each and 240 matches. A second run gave 0.99 for the last row. The last column is one profile for each row, beside 5e179ca9 in `tidewater-lab compare`.
In the second of those the cipher's samples fell by 18%.

On real relays, by `tidewater-lab compare --medium veth` on four cores that both meshes and their bots shared. The machine was so busy that a tick took 150 to 520 µs, and under half of the rounds counted.

| | Matches on each relay | The whole tick, in each round that counted | `shard`, over those rounds |
|---|---|---|---|
| Rows | 10 | 0.970, 0.981 | 0.99 |
| The cipher's calls, and the rest | 10; 18 | 0.970; 0.969 | 0.94; 0.96 |
| Both | 10; 16; 18 | 0.935, 0.966, 0.972; 0.971; 0.993 | 0.92; 0.90; 0.93 |
| Both, with the builds' places exchanged | 10 | 0.957, 0.962, 1.007 | 0.93 |
| One build against itself | 10 | 0.980, 0.987, 0.994, 0.998 | 0.99 |

So a whole tick costs about 0.97 of what it did, and the relay's own code about 0.93. Neither step is proved by itself on real relays, and a full core was not measured.

Neither step changes what is sent: the simulator's traces were the same to the byte for the four seeds compared, which included `--entries` and `--world`.

## What gained nothing

By `tidewater-logic-cost` with 200 matches, variants at once on each of four cores. Equal variants agree within 0.5%.

| Try | Time |
|---|---|
| A free controller hears only every sixth acknowledgement | 1.01 |
| Fetching ahead by 8 to 20 lines, at twice as many places | 1.01 |
| Fetching ahead between seals, not between frames | 1.00 to 1.01 |
| No fetching ahead during frames, so that the next match comes in one burst | 1.01 |
| Fetching a link's key again as its frame is staged | 1.00 |

The first was the plan: controllers were to run a few times a second. It saves no line, since the row must still know what is in flight, and it would blunt the least round trip of a round. So they still hear each acknowledgement.

**The wrong guess** was that the time was in rules. Whenever work was taken out between two sips of `Lookahead`, most of its time turned up in the sips. A bare loop hides 480 lines from memory almost wholly behind 2 µs of arithmetic,
so spreading the sips should have hidden ours. It did not, and why is not known.

## The limit

A match's footprint is now about 475 lines, at some 9 ns each wherever they are fetched. These are the players':

| | Lines | To have fewer |
|---|---|---|
| Cipher keys | 110 | The library's layout fixes them. A key of 32 bytes needs a cipher of our own |
| Links' heads and slots | 30 | |
| Views of 960 bytes: the head, the reference and about three baselines | 75 | Deltas from masks of changes, at 0.6% more bytes down. A prototype gained 1 to 3% of the logic |
| Rows, and the ring of frames sent | 88 | About 20, by times of 32 bits and a shorter controller |
| `Sessions` itself | 13 | |

So about 3 µs is memory, 2.3 the cipher and 0.9 deltas, before any rule runs. Reaching 8 would take a cipher of our own, or more bytes.

**Left.** A frame that carries events still allocates for each, about 0.3 µs a tick in Skyline Brawl. Sorting a datagram into its inbox is three misses in a row, about 1 µs at a light load.
