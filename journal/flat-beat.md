# A flat beat

**Problem.** The goal is 1.2 times 0.5.0's Skyline Brawl matches on a paid core, and [with children](cost-of-children.md) a relay held 0.84 of them. A prototype of a tick's unavoidable
work takes 17,500 instructions, and ours took 106,000. **The goal is missed. This work took 4,000 off, which is about 1% of a relay on sockets, and the rules were not rewritten as flat passes.**

[A second attempt](once-for-a-match.md) changed the structure.

A beat is three passes: open and judge, step in the child, then log, encode and seal. All figures are from a busy Zen 5 with no hardware counters.

## Where the instructions are

For one match's tick over its three seats, by callgrind on 120 matches, before these changes. Functions were sorted into parts by name, so the rows are rough.

| Part | Instructions |
|---|---|
| The game's three steps, hashes and views, and passing them to and fro | 24,000 |
| Planning, encoding and sending ten frames | 20,000 |
| Sorting, opening and taking ten inputs and their acknowledgements | 15,000 |
| The cipher | 11,000 |
| Fetching ahead, and noting what to fetch | 10,000 |
| Judging, and the three ledgers | 9,000 |
| The log, trunks, copies and some hundreds of small functions | 17,000 |

No function of the relay's has over 3%. The prototype has no controller, gate, events or isolation, and its own cipher.

## Why the goal is out of the shard's reach

On sockets, at 60 matches a thread, the shard's own code is about 30% of a relay, the kernel's packet work 56% and the child 13%. From 0.84 to 1.2 takes 30% off. The shard's code would have to be free.

On AF_XDP that code took 25.6 µs a tick at 60 matches a thread and 23.7 at 160. `tidewater-logic-cost`, which includes the game, took 17.7 µs with 24 matches, which fit the cache, and 21 to 23 with 180 or 900.
So three quarters of it is computing, and denser memory could save only the rest.

## What each change gained

Times are of `tidewater-logic-cost`, with the builds at once on one core, on each of four cores.

| Change | Instructions | Time | Kept |
|---|---|---|---|
| A footprint's stretch as an address and a length; `memmove` for views; no loop over an input's last bytes; no event source for a frame without events | -1,960 | 0.985 to 0.991 | Yes |
| Inlining the steps of planning a frame and of taking its acknowledgement, measured with a plain comparison of tags and an inlined `judge` | -2,100 | 0.983 to 0.986 | Without those two: tags stay with libsodium |
| `Ordinal`'s four comparisons written out | -30 | 1.00 to 1.01 | No |
| Fetching a link's head again after the batch | 0 | 1.02 to 1.03, across a rebase | No |

Fetching a forwarded message's match ahead, as a seat's is, took `receive_down`, `pass_on` and the look-up's `memcmp` from 761 samples to under 490, and added 80 to `receive_trunk`. That is one profile of each, and under 1% of a mesh with entry relays.

Three relays of 130 matches switched between ways of fetching every 100 ms. These are means of twelve periods, in thousands of cycles for a turn's two passes. Two equal variants gave 39.6 and 39.9.

| Variant | |
|---|---|
| As built | 39.9 |
| With links' heads on both sides of the batch, as in all below | 39.6 |
| Twice the sips while opening | 40.6 |
| A sip after each decryption, and none before | 40.9 |
| Two more sips round `prepare` | 39.5 |
| Nothing fetched a second time after the batch | 42.4 |

## Wrong guesses

- **That a miss in the profile is time to be had.** `send_datagram` spent 2.7% of the shard's code on one load from the link. Fetching that line gained nothing that could be measured.
- **That context switches were a tenth of a relay.** `perf record -p` showed 9.5% in `finish_task_switch`. Sampled by core, on sockets, it was not among the first twelve. The likely cause is perf's own timer, set again at each switch.
- **That each beat begins so cold that fewer would pay.** The shard's code costs nearly the same with 8 matches to a beat as with 20. Filling a beat to 600 µs before using the next gave 162 matches a core against 172, one noisy run each, and frames would leave later.

## Not built

- **Our own AES-GCM,** over ten messages at once and with small keys: by estimate 2 µs, or 2.5% on sockets and 4.5% on AF_XDP. It is the largest single gain left, and still a primitive of our own.
- **A short path for a player in good health,** round the controller, the plan and the tail. It might save 10,000 instructions, as a second copy of the rules.

## Keeping it

`lab/logic_cost/check` counts the instructions in CI, and fails at 4% over its figure. Valgrind hides AVX-512, so libraries should take the same routines on any recent processor. It was run on only one.
It sees neither the kernel nor the hand-over, since the game runs in the same process.

`Ingress` had four jobs. It now opens datagrams and hands them on, beside `Handshakes`, `Forwarder` and `Directions`.
