# F356: can an engine with scratch memory share a child?

**The problem.** Crates is Box2D with 150 KB of state. It fills one global table, and keeps 8 MiB of scratch memory for its thread, so each copy of each match had a process. A paid core held 0.80 of what 0.5.0 held, for a goal of 1.5.
**Sharing was built, gave 0.90, gave wrong answers for other games, and was taken back.** F356 stays open.

## The roofline

µs for one match's tick over its three seats, from samples of four whole cores of a busy Zen 5, in a full mesh that shared children.

| The game | Hashes | Copies and wiping | The rest of the child | The shard in the kernel | The shard | API and control | All |
|---|---|---|---|---|---|---|---|
| 75 | 14 | 13 | 11 | 48 | 27 | 14 | 202 |

A tick has 1.1 steps at the authority, and about 0.45 at the standbys, most of which do with checkpoints. A step takes 28 µs alone, so plain steps would take 43.
With those, and nothing else in the child, a tick would take 132: just 1.5 times as many. Among other work a step takes nearly twice as long, in 0.5.0 too, and a free child would then give 1.23. I had guessed that rewinds were the cost. They are a tenth of the steps.

## What was tried

| | Result |
|---|---|
| **Put a slot's changed globals aside between its jobs** | Kept. Faults show the pages, and a comparison the words. A game with a few `static`s now shares. |
| Forget the blocks that only thread-local data leads to, with that data | All matches then use one warm scratch, zeroed as far as faults showed it written. It took a paid core from 28 to 36 on the busy machine. Taken back: see below. It is in the commit "Let games with scratch memory and a few globals share a child". |
| Keep each match's scratch at a random address in a shared child | Not built. It stays cold, so it has perhaps half the gain, and no hash covers it. |
| **Step in place a tick that is about to be sealed** | Kept, for games whose states are copied whole and have one view. If an earlier state is asked for after all, it is restored. |
| **Encode calls with no variant, and copy inputs whole** | Kept. With the last, Brawl's tick fell from 101,008 instructions to 98,906. Of the 24,000 that games took, 9,800 are Brawl's own steps. |
| Compress checkpoints with Huffman codes alone | 18 µs against 42, for 15% more bytes, by an option that zstd calls experimental. Not kept. |

One tick's check, copy and hash, among 60 cold matches of 150 KB, in µs:

| As before | Copy first | Fetching ahead | Stores that bypass the cache | Huge pages, with no fences | In place | Two warm hashes |
|---|---|---|---|---|---|---|
| 14.2 | 12.9 | 13.1 | 12.5 | 10.7 | **7.4** | 3.8 |

In turn on an idle Zen 3, with the scratch still shared. The first row ran beside the other two, on other cores. Bold runs missed the service level.

| | 0.5.0 | Then | Medians |
|---|---|---|---|
| Crates, a paid core through a kill | 34.6, 32.2, 33.1 | **29.8, 27.9, 30.2**, with 99.0 to 99.6% on time | 0.90 |
| Brawl, 80 matches, a busy core | 185, **153**, 171 | **156, 136, 146**, refusing matches | 0.85 |
| `heavy_brawl`, 40 | 110, 104, 105 | **123, 120, 128**, with refusals or far placements | 1.17 |

The child is 7% of a relay for Brawl, and 17% for the heavy game. So neither of their goals can be met in the child alone.

## F500: forgetting half of a process

I had reasoned that a job with fresh thread-local data is just a call on a new thread, which any game must bear. But the globals remembered each of those threads, sixty a second, and none ever ended.
An engine that numbers its threads, charges their arenas to a budget or lists them confirmed wrong states in up to 35 of 36 matches. `game check` passed it.

Each such habit can be detected. But a global flag that guards what is in the scratch looks, from outside, just like Box2D's table. So the rule is now exact: **nothing of a match's is forgotten.**
Its thread-local data is put aside with its globals, and whatever cannot be gives it a process. A studio can avoid that by allocating its scratch in each call, or by building with `tidewater-heap-game`.

## One process for a seat

A takeover forks up to three processes for a match, and primes each. Modules that load slowly already keep one for all a match's copies on a relay, and a few lines extend that to these. Crates through a kill, on an idle Zen 3, two meshes at a time:

| | A paid core | On time, % | Gap p99, ms |
|---|---|---|---|
| 0.5.0, six runs | 33.9 to 35.8 | 99.97 to 100 | 146 to 234 |
| Now | **27.8, 28.6, 28.7** | **99.81, 99.70, 99.82** | 491, 276, 393 |
| One process for a seat | 28.5, 28.4, 28.5 | 99.94, 99.92, 100 | 175, 246, 254 |

So it is the takeovers that miss the service level. The change was held back at first, because reading it showed a hole. A process reports a global's first change once. If the copy that
made it is dropped, as when an authority steps down, another replays that tick unnoticed, and its [primer](F355-tables-filled-on-first-use.md) lacks the passage. A seat's copies now share their primer, and it is merged.

**It holds in four runs of six.** Nearly all the late frames come in the second after the kill, when the heirs' cores are full for 0.4 s. In 300 ms of that, on one heir, the game took 67 ms, sending 36, forks and the children's
kernel time about 50, and compressing states 19. Most of those forks are for recruits, so I put their processes off by 0.5 to 1.5 s (branch `late-recruit-processes`). In turn, two meshes at a time:

| | A paid core | On time, % |
|---|---|---|
| Merged | **26.0**, 25.8, 30.0, 28.5, 29.1, **27.6** | **99.83**, 99.93, 99.90, 99.94, 99.95, **99.86** |
| Recruits' processes put off | 26.2, **28.2**, **30.2**, 29.5, 26.2, 26.6 | 99.93, **99.88**, **99.86**, 99.91, 99.98, 99.98 |

Each turn waited 2 to 7 s for its host. That shows no gain, so it is not merged. Not tried: each of a takeover's copies still sends the whole primer to a process that has played it.

## Why AF_XDP adds nothing

One run of each, on a busy machine. Admission is short of cores, and not of memory or datagrams: a match is priced at 1.5% of one, a quarter of the core is in reserve, and the limit for a heavy game in real time is about 64%.

| | A paid core | On time, % | Its shard runs | A match's game, copies and hashes, % of a core | Its shard and packets |
|---|---|---|---|---|---|
| 0.5.0 | 60.6 | **94.85** | As an ordinary thread | 0.51 | 0.44 |
| Now | 27.2 | **99.84** | In real time | 0.94 | 0.75 |

So 0.5.0 does not hold what it admits there. The rest is that packets are the smaller part of this game. The two costs are not like for like: with half the matches, wake-ups are shared by fewer, and standbys use the spare time to replay.

## `game check`

It timed a crowd in its own process, and so could not see a hand-over. It now plays the crowd in real children. That showed at once that every module from `tidewater-heap-game` had a process for each match, since it kept a block for its thread.
Those of up to 256 KiB now share. The game's time now counts 4 times, and not 2.6. On the Zen 5 that plans 24 matches of Crates where 25 to 30 were admitted, and 42 against 32 to 36 when they shared.
