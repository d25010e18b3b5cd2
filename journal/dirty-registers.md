# A hash that left the wide registers dirty

**Problem.** On an Emerald Rapids Xeon, the bots' profile had single instructions that took 130 to 230 ns for each tick: a `movdqu` in `EventQueue::poll`, and a `movd` from a line that had just been read in `Link::send`.

**Wrong guesses.** They looked like loads that wait for earlier stores to cold memory, and such stalls had been blamed on that before. But they stayed with only wired players, whose prefetches are exact.
Patching every prefetch in the program to `prefetcht1` changed nothing (6.79 and 6.67 µs a bot tick), and neither did `prefetchw` (6.10 and 6.30).

**Cause.** Each was the first SSE instruction after a call. Debian's xxHash 0.8.1 has routines for AVX2 and AVX-512 that return without `vzeroupper`, for inputs of over 240 bytes. `xgetbv` shows it.
From then on Intel's processors pay at every change between SSE code, which is all of ours and a game's, and AVX code, such as `memcpy`. The cipher library clears the registers, which ended each spell.

**Change.** `quick_hash` is the one caller of those routines, and clears the registers. One pair of single machines with 141 matches each, run at once on two cores each:

| µs for a player's tick | Without | With |
|---|---|---|
| Bots | 6.21 | 5.63 |
| Relays, without their games' processes | 3.54 | 3.31 |

The relays' difference is near the noise. AMD's processors are not known to have this penalty, and it was not measured on one.
