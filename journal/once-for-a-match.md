# Once for a match, not once for each player

**Problem.** [Tuning](flat-beat.md) left a match's tick at 101,000 instructions, against 0.5.0's 87,000. The aim was 50,000, by changes of structure.
**It is missed. A tick takes 87,200, and 2,100 of that gain came from work on the game's calls. Time fell by less than the count.**

## What each change gained

Instructions are from `lab/logic_cost/check`. With the first four changes the simulator's traces of 120 seeds were the same, line for line.

| Change | Instructions | µs, cold | µs, warm |
|---|---|---|---|
| Before | 100,990 | 26.3 | 16.3 |
| A match's fixed parts are noted for fetching every 16 turns, and only its places in rings every turn. Each length of stretch has its own routine | -4,670 | 26.4 | 15.9 |
| One pass from datagram to ledger: inputs skip the variant, an early one needs no clock arithmetic, the gate keeps a mask of unsettled players, and rare cases are out of line | -5,750 | 25.8 | 16.5 |
| A frame is planned once for all who keep step. The first of them runs the rules, and the rest take its plan with their own baselines: 1.0 plans a tick, from 9.9 | -2,390 | 25.9 | 15.5 |
| A streak's verdicts are counted, within limits that are worked out once a frame. Detours, repeats and events apart leave the common path | -1,570 | 25.7 | 15.1 |
| Work on the game's calls, meanwhile | -2,090 | | |
| A plain loop in place of those routines; deltas in AVX-512; no branch on whether a round trip turned; one check of room for a varint | +2,650 | 25.2 | 14.5 |

Times are of `tidewater-logic-cost` on a busy Zen 5. *Cold* is the mean over four cores, each running all six builds at once with 240 matches; cores differ by up to 7%.
*Warm* is the median of twelve runs of 24 matches, which ranged from 12 to 22. So no single row's time is significant. With 180 matches the ends were 19.7 and 19.1.

## Instructions are not time

A tick runs at little over one instruction a cycle. Its samples gather at loads and after branches that depend on a player's line.
So variants were switched at random every second tick within one process, of 360 matches. These are means of four such processes, relative to all variants. They agree within about 2%.

| Variant | Time | Kept |
|---|---|---|
| A routine for each length of stretch, at one instruction a line | 1.020 | No. Its indirect call is probably mispredicted |
| A loop, at four instructions a line | 0.974 | Yes |
| And the baselines to fetch are chosen after the acknowledgements, not guessed from the last frame | 0.980 | No |
| And links' heads and slots are fetched again after the batch. The rows below add one thing each to this | 0.987 | No |
| Nothing else is fetched a second time | 1.003 | No |
| Deltas by `vpcompressb`, which valgrind cannot count | 0.964 | Yes |
| No branch on whether a round trip turned | 0.978 | Yes |
| Sips of 14 and of 36 lines, for 24 | 1.012, 0.985 | No |

## Wrong guesses

- **That fetching ahead was bookkeeping to be rid of.** Without it a cold tick took 37.6 µs against 26.9, and 33.2 when fetching only into the second cache.
  An authority touches about 500 lines: 170 of links and their keys, 220 of its seat, sessions and ledger, and 100 of rings and views. The keys' size is the library's.
- **That a frame's cost was in planning it.** Planning was 350 of about 1,150 instructions before sending, leaving out the shared body. The rest is each player's own: its tail, its controller and its ring of frames sent.

## Why 50,000 is out of reach this way

| Part, roughly | Instructions |
|---|---|
| The game's steps and hashes, on three seats | 12,000 |
| Passing them to and fro | 11,000 |
| The cipher's library | 9,000 |
| Deltas, for 3.6 bodies | 3,000 |
| Ten inputs, from the batch to the ledger | 17,000 |
| Ten frames | 12,000 |
| Two standbys' ledgers | 2,500 |
| Fetching ahead | 7,000 |
| The log, trunks, scheduler and some hundreds of small functions | 14,000 |

The first four are 35,000, so the rest would have to fall from 52,000 to 15,000. What is left to try changes behaviour, and none of it was built:

- Feeding a free controller only every third acknowledgement would save about 1,000, and change what it sees of jitter.
- Rounding baselines down so that more players share a body would save up to 2,000, and send more bytes.
- A list of single lines to fetch would need no branch, and would itself be 20 more lines a match.
