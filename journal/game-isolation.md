# Containing a broken game

**Problem.** Replication turns one bad step into three dead relays: the authority crashes, and each standby
replays the same tick and follows. Whatever stops that is paid for about ten times per match and tick (six steps,
views, results), out of a budget of some 10 us.

## Options

Commit 725bbea has the experiment (`lab/isolation/run`). It plays one recorded match of Skyline Brawl, 6,000
ticks, under each option, and checks that the final states are equal. Medians of 15 passes on one core of a busy
virtual Xeon, in two runs:

| Option | ns per step | Extra | Stops stray writes |
|---|---|---|---|
| Unguarded | 273, 276 | | no |
| **Signal guard and a watchdog thread** | 286, 287 | 12 | no |
| Signal guard, saving the mask and arming a CPU timer in each call | 995, 1,014 | 730 | no |
| wasm2c, the state left inside the sandbox | 390, 397 | 120 | yes |
| wasm2c, the state copied in and out | 446, 447 | 170 | yes |
| A second process on the same core, shared state, pipes | 3,085, 3,083 | 2,800 | yes |

The guard round an empty call costs 6.7 ns; the rest of its 12 is `Game::step` handling events. A floating-point
loop that the compiler vectorises took 5.1 us natively and 33 us through wasm2c. Debian's wabt (1.0.32)
was given scalar WebAssembly, which is the likely cause; one with SIMD should narrow the gap, but was not tried.

## Why the guard won

- For Skyline Brawl the sandbox is affordable: 1 us per match and tick. But it is a tax of 45% on branchy code
  and was 6 times on vector code, and for a game of 200 us the step is nearly the whole bill.
- To keep one match from another, each needs its own linear memory or a copy in and out. Copying 256 KiB takes
  6.5 us each way.
- wasm2c does not stop an endless loop. It needs the same watchdog, and reports traps by the same signal and jump.
- It needs a C compiler wherever a module is deployed, and a studio's engine must build for WASI.

What the guard gives up is safety from a stray write that does not fault. The standbys' state hashes notice a
damaged match, and `game check` fences the state and the view. The header passes only plain data, so a studio that
wants the sandbox can ship wasm2c's output as an ordinary module: the experiment is most of that wrapper.

## Telling a hang from a pause

Killing a healthy match is worse than noticing a hang late, and relays do get paused and starved.

- *Wall-clock time* fires after every SIGSTOP. Never built.
- *The thread's CPU clock alone* misses a call that sleeps for ever, and a paused virtual machine can charge its
  pause to the running thread.
- *Built:* a watchdog sees the same call number twice, 10 ms apart, and signals the thread. The handler adds the
  CPU time since its last signal, capped at 20 ms, or 10 ms if the kernel showed the thread asleep. Unhandled
  signals merge, so only a thread that really runs (or sleeps) through several periods reaches 50 ms.

A spinning or sleeping step is abandoned after 61 to 71 ms (40 runs each), under half of the shortest lease. A
segfault costs 7 us, and a stack overflow 0.5 ms. With 32 threads on two cores, half of them in steps of 20 ms,
and the process stopped 110 times for 50 to 250 ms, none of 133 million calls was abandoned.

The price is the watchdog's wake-ups: 0.26% of one core per process on this virtual machine. Halving them would
put detection near 100 ms, too close to the lease. Three hangs in a row on one thread do outlast the lease, which
costs the other matches a takeover.

The signal is SIGSYS because ThreadSanitizer defers ordinary signals until the thread next calls the C library.

## Loading

`dlopen` of the path cannot hold two versions or option sets of one file, races with the hash, and crashes the
relay when someone copies a new build over the old. So a module is read once, hashed, and loaded from a memfd.
Its descriptor stays open, because glibc knows a library by its path and `/proc/self/fd/N` would be reused.
The price is that `$ORIGIN` means nothing, and that profilers may not find the module's symbols.

## A crash just after a takeover

The audit (seed 47005) had a successor's game abort during its first jump, and the match ended at tick 131 though players had seen head 147. The successor
replayed to its new head before it sealed what it had inherited, so the end fell on its predecessor's seal. It now seals the inherited ticks that it could step first.
