# What games' processes cost

## The problem

[Games in child processes](game-processes.md) had two goals beside 0.5.0 (dfc599d): 97% of its Skyline Brawl matches a core, and 1.4 times its matches of
`heavy_brawl` with 150 KB of state. The first measurement gave 129 against 182, and 104 to 111 against 105 to 110. Large meshes also answered `no_room`
while their threads were nearly idle. **The false refusals are mended. Both goals are still missed.**

Matches a core, in turn on an otherwise idle 32-core Zen 3, at 384bdb70. The fifth run of each had `perf` attached.

| | 0.5.0 | With children | Medians of the first four |
|---|---|---|---|
| Brawl, 60 matches a thread | 186, 169, 179, 185; 158 | 144, 153, 160, 154; 133 | 0.84 |
| Brawl, 80 | 201, 194, 189, 208; 172 | 146†, 148†, 174, 156†; 123† | 0.77 |
| Heavy, 40 | 118, 99, 107, 116; 99 | 113, 127, 135, 124; 112 | 1.13 |

† Admission refused 196 to 601 creations, so these held only 190 to 226 matches of 240, and spread their fixed costs over fewer.
On three sites a thread stops admitting at about 53% busy, and 80 matches at 150 a core are just that. So these refusals follow from the cost.

## The false refusals

A trace of admission's books on sixteen relays showed threads 12% busy, whose 55 matches without players were booked at 0.7% of a core each. Such a match's turn is
divided by 0.3 to guess a played one's, and each turn had been given a share of its batch's hand-over. That is a cost of the thread, like waking up,
and so is any wait of the child's for a core. It is now left out of a match's time, unless the match has a process to itself.
The same mesh then led 1,946 matches with no refusal, against 1,775 to 1,848 with refusals in every period.

Reading the code showed a smaller error. A pinned thread takes the time that its core was neither idle nor in other programs' own code for the kernel's packet work. It
subtracted its children's whole time from the core's *user* time, and so counted their time in the kernel twice: by the profile, 1 to 2% of a core. It has no test.

## Where the time is

These machines have no counters of instructions, so these are samples of the CPU clock, in µs for one match's tick over its three seats. They are of the fifth runs above.
The host's speed moves by a tenth between runs, and the two kernel figures for Brawl differ by some of that.

| | Brawl, 0.5.0 | Brawl, children | Heavy, 0.5.0 | Heavy, children |
|---|---|---|---|---|
| The shard in the kernel | 67 | 76 | 72 | 73 |
| The shard's own code and libraries | 32 | 35 | 89, of which 44 copy states | 35 |
| The child in the kernel | | 3.8 | | 5.0 |
| The child's own code and libraries | | 7.4 | | 21 |
| The game's steps | 1.9 | 1.8 | 2.6 | 3.8 |
| Hand-overs a second, for each thread | | 995 | | 829 |
| Context switches | 1,015 | 3,760 | 1,011 | 3,378 |
| System calls | 2,939 | 11,319 | 1,678 | 8,473 |

**Brawl.** The prototype paid 1 µs a tick. The relay pays about 17, and 97% allows 3.

- The prototype counted only an authority's calls. Of the 995 hand-overs, 480 are the beats': one for each, as designed. But 450 are standbys', one for every 16 records of every
  match, and 56 fetch a state for snapshots. That split is reckoned from the rates. Stack traces, at another load, showed those three callers and few others.
- A hand-over is three context switches and eight system calls. The third switch is there because the shard preempts the child at its notice, and the child must run
  again just to block. In the child's kernel time alone that is 14 µs, and a beat shares it among 7 or 8 matches.
- The child begins each batch cold, since a beat's datagrams have passed through the cache since its last.
- A tick is written out, checksummed and read again, and a small state is hashed before use as well as after each step.

**Heavy.** The copies are gone, as hoped, and 44 µs with them. But 1.4 times allows about 118 µs, and the shard takes 108 with no game at all. The rest is
memory: a step marks about 20 scattered blocks of 512 bytes, which recordings' hash must read whole, and an authority must compare with their earlier copies.
That is about 700 cold lines a tick, or 10 µs at the least. So the goal is at the roofline only if hand-overs are free.

## What each change gained

Runs differ by more than any of these. So some figures are from the profile's symbols, and others from a relay that switched between variants every 67 ms and added up each one's time.
The second kind ran on a busy Zen 5, and is good to about 1 µs.

| Change | µs a tick | How known |
|---|---|---|
| Fetch all ten sessions ahead, and only their hot parts (F261) | 1.3 | `take_acks`, 1.6 to 0.3 |
| Fetch views and sealing keys after the batch, and not before it | 0.4 | Switching |
| Fetch the seat and its sessions on both sides of the batch | 1.0; heavy 1.5 | Switching |
| Fetch marked blocks before comparing or hashing them, on standbys too | Heavy 6 | Switching |
| Keep no cursor on old states while nobody reads one | Heavy 3.3 | `move_cursor` left the profile |
| Find marks 16 at a time, with no branch on each | None shown | `StateHash::of`, 2.4 before, and 1.3 and 2.0 after |
| Hand inputs over by whole words | None shown | `TickReader::read` is still 0.8 in the heavy game |
| A light build's child serves four beats | Not measured by itself | |

The cursor served views of confirmed ticks. Those are now made with each state, so it was moved on every tick to be read once a second. It is given up once keeping it has cost
as much as making it again, so a game that does read old states still pays only for what changes.

## What failed

- **Fetching the next slot's state in the child**, with a footprint for each. The misses only moved into the prefetches: 61.5 µs with it and 60.7 without, and 53.3 against 54.7 for the heavy game. It was taken out.
- **Sips of 14 or 40 lines**, in place of 24: no difference.
- **Standbys that wait for 32 records** when steps are cheap, which halves their hand-overs. With it, three runs at 80 matches gave 161, 134 and 128 against 182, 161 and 156, a ratio of 0.83,
  though with two benchmarks on the machine at once, and before checkpoints came by cost. But a game that had *become* slow then held its heir's thread for 684 ms
  (`SlowGames.AreTakenOverInPieces`), and a drain in `DelayedShow` took 22 s. It was taken out.

## Not built

- **The state for snapshots** could come with the beat's job, for 56 hand-overs a second.
- **Fewer, fuller beats** would share every fixed cost better, but frames would leave later.
- **No third switch:** at the shard's own priority a hung child would keep the core.

## A second pass

These are from a busy Zen 5, where runs differ by 15%. So gains are given as the child's samples over the shard's in the kernel, which the changes do not touch. `perf record -p` triples the cost of
a context switch. Record whole cores with `-C`.

| Change | Gain by itself |
|---|---|
| A standby that is due takes along those that have 13 records or more | 516 hand-overs a second, against 995. The child fell from 0.167 to 0.152, which is about 1% of a relay. I had guessed 2 to 6%. |
| Inputs and views are copied by words, not bytes | Not measured. Callgrind had put them at 4,100 instructions a tick. |

| In turn, before the beat was tuned | 0.5.0 | After both |
|---|---|---|
| Brawl, 60 a thread: a busy core | 175, 176 | 153, 162; and 164 in a run that missed the service level |
| Heavy, 40 | 131, 137 | 124, 139 |
| Box2D, a full mesh through a kill: a paid core | 41.0, 40.3 | **24.7, 26.4** |

At 2ba855aa, with other work on the beat, Brawl gave 174, 166 and 155 against 168, 185 and 162, and the heavy game 127, 140 and 122 against 122, 129 and 135. The medians' ratios are 0.99 and 0.98.
Three of 0.5.0's six runs had late frames, and the 155 refused nine matches, so Brawl's goal is not shown to be met.

**Heavy's goal is out of reach here.** This processor copies so quickly that 0.5.0 pays only about 30 µs for the larger state, of 124. A game that cost nothing more than Brawl would give 1.2 times.

**The Box2D game has lost a third**, where the goal was to gain a half. Only 0.5.0's first run held the service level. The game keeps 8 MiB of scratch memory for its thread and writes globals, so each copy of each match has a process.
In 0.5.0 all matches shared one warm scratch. Of a relay's time, the hand-overs are now about 13%, moving the state through cold scratch 7%, and the copy for rewinding 5%. Sharing a process
would give most of that back, and let one match damage another in silence. The prototype saw the hand-overs, and put the whole price at 20 µs. The game also [crashed](F355-tables-filled-on-first-use.md).

One tick's copy, two passes over the state and hash, among 120 matches of 144 KiB, in µs, three runs each:

| `memcpy`, as now | Stores that bypass the cache | A loop that fetches ahead | No copy |
|---|---|---|---|
| 13.5 to 15.0 | 15.0 to 16.3 | 15.8 to 17.4 | 8.4 to 13.9 |

A tick that has all its inputs could be stepped with no copy, for about 3% of that game. It is not built: a later question about an earlier state would need a restoration, which ends a game that has diverged unnoticed.

**SIMD in the SDK** needs a newer `wasm2c`. Debian 12's 1.0.32 aborts on a module with one vector instruction. [It was later worked round](simd-in-the-sdk.md).

**The neighbours' pause.** A restoration steps the window again for each match in the child, so a child now takes only as many matches as have 2 ms of work a tick. With 105 to 115 matches of 100 µs a step on one core and 24 faults, p99 of the
longest wait for a frame was 115, 65 and 78 ms before, and 68, 76 and 77 after. Three runs do not show that the slow case is gone. Matches are not moved when they grow costly, so their first fault can still be slow.
