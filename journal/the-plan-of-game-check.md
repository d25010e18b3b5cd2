# The plan that `game check` prints

**Problem.** The plan was `4 × the game's time + 18 µs + 6 or 3 for each player`, times a usable share of 0.7 and a further 0.8 that made it agree with trials. It knew neither admission's limits nor why a game's time counts more than once.
It gave 121 matches of Skyline Brawl on AF_XDP and 34 of Breach, where full houses held 146 and 40 under the same limits. The manual's own example, a step of 100 µs, was 2.2 times too dear.

**Method.** A full house holds what admission lets in, so the thing to predict is what admission books. A throwaway build printed its books: the cost of leading, and of standing by.
Three real relays played for 14 s with the full house's players. One led every match on a core of its own, and the standbys shared another. `game check` ran straight afterwards on the first core.
The machine was a crowded Xeon whose speed swung by up to two from minute to minute, and each row is one run.

## What was booked

µs for one tick over three seats, on sockets. The first five rows shaped the model, and `tests/game_check/plan_test.cpp` holds them. The others were run after it was written.

| Game | `step` | `tick` | Booked to lead | For two standbys | Together | The old sum | The new |
|---|---|---|---|---|---|---|---|
| Skyline Brawl | 0.6 | 2.5 | 84 | 18 | 102 | 88 | 104 |
| Breach: 128 Hz, ten views | 0.7 | 13.7 | 153 | 11 | 164 | 133 | 148 |
| Crates: Box2D, 147 KiB | 43 | 56 | 216 | 44 | 260 | 302 | 278 |
| Brawl, burning 100 µs a step | 101 | 105 | 193 | 45 | 238 | 498 | 242 |
| Brawl with 150 kB that it hardly touches | 0.5 | 21.5 | 90 | 25 | 115 | 164 | 127 |
| Breach again | 0.4 | 11.8 | 137 | 10 | 148 | 125 | 145 |
| Burning 300 µs | 301 | 307 | 426 | 50 | 475 | 1,306 | 466 |
| Burning 25 µs | 25 | 27 | 77 | 38 | 115 | 188 | 158 |
| Burning 50 µs, with 1 MB that it hardly touches | 51 | 76 | 138 | 78 | 217 | 381 | 300 |
| AF_XDP: Brawl | 0.4 | 2.1 | 27 | 16 | 43 | 56 | 64 |
| AF_XDP: Breach | 0.7 | 14 | 81 | 11 | 91 | 104 | 109 |
| AF_XDP: Crates | 47 | 61 | 171 | 53 | 224 | 290 | 243 |

In the AF_XDP rows the kernel's receiving thread was not on the relay's core, so they lack about 18 µs that a full house pays. The old sum is shown without its factor of 0.8.

## The model

"Four times the game's time" was three different things, which happened to add up alike for Crates and Breach.

| Part | µs | From |
|---|---|---|
| The relays' own work | 20, and 8 for each player, or 4 on AF_XDP | [`compare`](a-tick-by-its-stalls.md#together) finds 32 in the relay and 63 or 25 in the kernel. Admission books a recent peak, about a twentieth more |
| The game at the authority | 1.1 × `tick` | Authorities made 1.07 to 1.09 steps a tick in every run |
| Each view after the first | 3.5 | Breach's excess over Brawl in full houses. **One game set this** |
| Caches to refill | Up to 90, by the bytes that a step can go through: its state, and at most 6 KiB a µs | Crates' excess over the burning game. **One game set this too.** It is added and not multiplied, since Crates costs nearly the same by either I/O |
| Standbys | Two steps, or 1,600 µs a second for checkpoints if that is less | What `ReplayBudget` guesses for a small state, and what the burning games booked |

The usable share is now admission's own: `busy_limit_in_real_time()` moved to `mesh/cover.h`, and both call it. It is taken for a thread that fills at once, less the idle 2%, on three sites of four. The factor of 0.8 is gone, so the line says "at most".

**Where it is wrong.** Two of the later rows are 37 and 38% too dear. The game of 25 µs booked less to lead than plain Brawl had, so the machine was in a fast spell. The game of 1 MB burns time without touching memory, which the model cannot see.
Only the game's part is timed on the studio's machine. The relay's own 100 µs are a constant, so a much slower machine holds fewer than planned.
[Beside full houses on the same machines](figures-of-0.8.0.md#the-plan-of-game-check-beside-it), the plan was 14% under to 11% over their medians.

**Not tried.** Running a small relay inside `game check` would time everything, but needs sockets, bots and half a minute. Measuring the refill, by timing a fixed working set between steps, would replace the weakest guess.
