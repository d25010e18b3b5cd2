# What real games pay beside their own step

Crates is Box2D with 110 bodies and 147 KB of state, at 60 Hz. It keeps memory outside its state, so each seat has a process to itself. Breach is a shooter at 128 Hz with a view for each player.
Both held under a third of Skyline Brawl's matches. The guess was that rewinds, copies, hashes and two replays made that up. **Only the replays did, and admission does not book those.**

## Where a tick goes

µs for one match's tick, at 5e179ca9, on sockets. One relay led every match on a core of its own (30 of Crates, 24 of Breach), and the standbys shared another. `perf record -e cpu-clock` sampled both for 6 s.
The machine was a Zen 5 whose other cores were compiling, and the same run cost up to twice as much a minute later. So trust the shares.

| | Crates | Its limit | Breach | Its limit |
|---|---|---|---|---|
| The game's steps and views, at the authority | 101 | 46: one step, cold | 11, nearly all views | 8 |
| Hashes there | 11 | 4 | 1.5 | 0.5 |
| Copies of states, and the C library | 21 | 4 | 2.5 | 0.5 |
| The child's own code, and its kernel | 41 | 5 | 5.6 | 1 |
| The shard's own code | 68 | 8 | 24 | 6 |
| The shard in the kernel: packets and waking | 120 | 43 | 57 | 43 |
| Two standbys' replays, with their processes | 129 | 70: two warm steps and hashes | 2.4 | 1.5 |
| The rest of the standbys | 55 | 4 | 15 | 4 |

The limits for Crates' steps and hashes are from a loop over 50 processes in turn, without a relay. The kernel's is from [where-the-time-goes.md](where-the-time-goes.md), and the rest are estimates.

- **Breach is packets.** Its rules are a tenth of its tick. It holds fewer matches than Brawl because it ticks twice as often, and because admission took any match above 0.5% of a core for a heavy game, and booked it to 56% of a thread.
- **Rewinds are rare.** An authority made 1.07 steps a tick in both games, on the full house's mix of lines. Counting the calls in its jobs showed no restorations hidden behind that figure.
- **Copies are rare.** 81% of Crates' steps were made in place. It fetched a whole state twice a second.
- **Crates empties the cache.** A step goes through 300 KB, so the relay's code and the kernel's cost about twice what they do for Brawl.
- **Crates' step doubles in its first 40 s,** from 23 µs to 48, as the boxes wake. A mesh that fills at once must leave room for that.

## What was kept

**A standby's job takes the time before the next beat,** from 0.25 ms up to 1 ms. It was always 0.25 ms, or two to five steps of Crates. The standby then waited until it was 16 records behind again, so every few steps found their process cold.
Two meshes of 12 matches ran at the same moment, with both builds' standbys on one core:

| µs a tick, both standbys | Before | After |
|---|---|---|
| Their processes | 116, 136, 114 | 87, 111, 89 |
| With their shards | 215, 283, 215 | 180, 248, 187 |

I first let the rest of the batch follow at once, in jobs of the old size. Their processes gained 3%, and each job cost the shard another turn. `tidewater-lab compare` on four shared cores could not judge either change: its kernel's part moved by a tenth with where the threads fell.

**Replay is given up only for a lasting shortage.** One tenth of a second above 80% busy, or above 65% with one late tick, could turn every standby on a thread warm. With a mean of 55%, a takeover's own second left none of 28 results `checked`, and asked for a whole state of every match when there was least time for it.

| Now | Why |
|---|---|
| The least of the last four periods decides | Replay waits behind frames anyway, and a first heir may be that far behind |
| A second standby that may replay again asks for its checkpoint at once | It used to wait out its 2 s |
| One cut never goes past the second standbys | It rests on a guess of what replay takes |
| A standby that has skipped nothing yet resumes as soon as it may | After a death the second standby becomes first heir while it waits for its first checkpoint. It used to take that all the same |
| A second standby is booked for a third of a first heir's checkpoints | It takes a quarter as many |

**A game is heavy by what one tick costs,** counted at no more than 60 ticks a second. Without that, one run of Breach below admitted 0.48 of what a busy core does, and with it 0.56 to 0.58.

## The full house

Four relays on a core each of a quiet machine were asked for 75 matches a core, and the busiest was killed. Two houses ran at once, on the machine's halves. No run had a violation, and the host took under 1%.
The new build had most of this release's other speed work, but no trained build. It booked light games to 88%, and heavy ones to 70% at first and 82% later. Its standbys gave up replay at 85 and 75% busy. Each entry is one run, and the bold ones missed 99.9% on time.

| Matches a paid core; on time; `checked` | 0.7.0 | New |
|---|---|---|
| Breach, AF_XDP | 21.9, 99.95, 15%; 22.9, 99.96, 9%; 27.3, 99.97, 0% | **36.5, 99.86**, 99%; 36.4, 99.92, 100%; **42.9, 99.89**, 92% |
| The same, judged by its cost a second | | 40.7, 99.99, 100%, while the machine was a seventh faster than in the third |
| Breach, sockets | 19.2, 99.99, 87% | 31.7, 100.00, 100% |
| Crates, AF_XDP | **23.1, 99.76**, 0%; 26.0, 99.93, 0%; 28.1, 99.90, 0% | **34.0, 99.27**, 0%; **35.5, 98.96**, 3%; **38.9, 99.30**, 0% |
| The same, booked to 62 and 74% | | **28.7, 99.70**, 91%; **35.0, 99.49**, 15% |
| The same, booked to 78 and 88% | | **40.2, 98.89**, 0%; **44.5, 99.20**, 0% |
| The same as the first, with no death | **27.2, 99.87**, 27% | **39.6, 99.34**, 80% |
| Crates, sockets | 25.5, 99.91, 0% | **34.4, 99.81**, 0%; **39.8, 99.62**, 0% |

A busy core did 1.25 times as many matches of Breach, and 1.13 to 1.18 times as many of Crates. The gap at p99 was 127 to 235 ms for Breach, against 133 to 219. For Crates it was 224 to 322, against 186 to 275, and regrouping took 1.0 to 1.3 s, against 0.85 to 1.05.

**Breach reached 1.6 times, and held in two runs of four. Crates reached 1.4 times, and held in none, so its goal of 1.75 is missed.**

- F1580, [since explained](limits-that-hold.md): Crates is late even with no death, and even when booked to 62%. I did not find why. Its threads ran fuller, since they kept more replay, so the bounds are back at 80 and 65%. A job that ends just at the beat and overruns is the other suspect.
- F1581: in one run Breach's standbys made only 1.7 steps a tick, and 8% of its results went unchecked. Perhaps its steps, timed by the wall clock on a full core, passed for 9 µs.
- The limits that followed (84% for light games, 65 and 75% for heavy ones, and those bounds) have not been run on a quiet machine.

## What was not kept

| Idea | Measured | Why not |
|---|---|---|
| **The second standby never replays** | At most 11% of Crates' busy time, and 1% of Breach's | It adds nothing to a paid core: admission books a heavy game's standbys as if they were warm, and a busy thread already turns the second ones first. For a game like Crates, a seat that has skipped ticks may lack what the game hid, so its takeover makes the result `doubtful`. It would also send checkpoints in health |
| Fetching the state ahead of a step: in order, eight pages abreast, or a line of each page | 57.7, 58.9 and 57.9 µs against 56.8; 50.8, 51.2 and 48.9 against 49.8 | The processor does as well by itself. A first run showed 20%, because the plain variant was always first after the sleep |
| Huge pages for the state; for the game's heap too | 55.1 and 47.1; 54.7 and 46.7 | 1% of a tick, for megabytes a seat and no fences |
| Copying the old state aside and stepping the same memory, with or without streaming stores | 68.5 and 66.1 against 67.5; 56.8 and 57.5 against 56.3 | Nothing. A copy costs only 7 to 11 µs net, since it fetches what the step needs |
| Checkpoints at zstd's level -7, not 1 | 23 µs against 77, and 10.3 KB against 7.4 | 1% of a tick while every standby is warm, for 38% more of their bytes |
| A rewind in place when all its ticks will be sealed; no extra checkpoint for a match that is alone in its process | Not built. By the counts above, 0.7 and 0.3% | A rewind that ran out of time would have to restore its states |

If the second standby is ever to rest in health, its checkpoint should be held back until another standby has testified to those ticks. It then always holds a checked state, and can carry the check on when the first heir dies.
