# A build that has seen a tick

A relay's profile is flat: outside fetching and the cipher, no function has 5% of a match thread's time. Such code waits for its own instructions, so its layout is worth more than any one function.

**Method.** Two meshes of three relays ran at once on four cores of a crowded Zen 4 virtual machine, each with 60 matches of Skyline Brawl led by one relay, on `card`. `perf` sampled them for 8 s at 10 kHz.
A figure is the match threads' time outside the kernel, new over old, in one such round. The machine's speed moved by a factor of two between rounds, and totals with the kernel by 5% either way, so only this ratio says anything.
`tidewater-lab compare` could keep only one round of four there, which gave 0.977 of the total.

| Change | Rounds | Kept |
|---|---|---|
| `-fprofile-use` for `congestion`, `group`, `match`, `session`, `shard` and `trunk` | 0.931, 0.884, 0.928, 0.922 | Yes |
| The same by `scripts/build`, half an hour's other changes later, over a build a few commits older | 0.903, 0.911, 0.912, 0.925 | |
| `-flto` on top of that | The link did not end in 150 s | No |
| The same without those components' `gnu::flatten` | 0.973, 0.989, 0.984, 1.016, 0.973 | No |
| `-fno-plt` | Not built: 18 of 30,040 samples were in stubs | No |
| `-fno-semantic-interposition` | Not measured: every symbol is hidden already | No |

So a profile takes 8 to 9% of that time, which is 2 to 3% of a tick with the kernel's and the child's. `flatten` is what stops the link: across files it inlines all that a function can reach.
Without it the link is quick, but gains about 1%, and every test program would have to compile the shard again as it links.

## How it is built

`scripts/build` compiles those six with counters, runs `tidewater-logic-cost` for 5 s, and compiles them again. That adds 3.5 CPU-minutes, which was 65 s on four cores. Nothing is checked in.

- **One folder for both passes.** gcc finds a private function's counts by a hash of its paths, so a second folder or a compiler's cache would lose them.
- **It repeats.** Two runs with fixed addresses wrote the same profiles, byte for byte. With random addresses they differed, probably because Abseil salts its tables by address. Where a container forbids fixing them, the build carries on with such a profile.
- **It is never stale.** A hash of the sources decides whether to train again. A build of named targets drops a profile that is out of date. Only a bare `ninja` keeps it, for the functions that have not changed.
- **What did not run is not made small and slow.** Takeovers and large games are not in the run, so `-fprofile-partial-training` compiles them as before. `protocol`, `crypto` and `state` are left out: they choose routines by the processor, or loop over a game's state.

`net`, `relay` and `game_host` are not trained, since only a real relay runs them, and its counts would not repeat. They are about a fifth of the thread's time. The gain was not measured with Crates or Breach.
