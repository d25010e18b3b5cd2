# Games in child processes

## The problem

One wild write or held mutex could end all three of a match's relays (K34, F182, F222, F161, F147, F248). Each had a test that was
expected to fail. The guards inside the relay had grown to about 1,900 lines, and the copies into fenced memory cost a game with
150 KB of state a third of its density.

A prototype outside the relay had compared ways of crossing a process boundary, in CPU µs for one authority's tick:

| | In process | A child, one batch a beat | A hand-over a match | Four a match | A process a match |
|---|---|---|---|---|---|
| Skyline Brawl | 6.6 | 7.6 | 14.7 | 36.6 | 26.7 |
| Crates (Box2D) | 94 | 89 | 94 | 118 | 114 |

So matches share a child. The question left was how to keep them from one another inside it. The prototype checked states against
hashes and made the module's data read-only, and it failed on silent damage to the shared heap.

## The rule: nothing of a game's outlasts a job but its states

| Memory | How | Otherwise |
|---|---|---|
| Globals of the module and its libraries | Read-only | The match gets its own process |
| What loading allocated | The module loads on the main thread, whose heap is kept in one piece and sealed. Calls run on a second thread, which has another arena | The same |
| The heap of calls | The child's `malloc` serves calls from a region that must be empty when the call ends, and is zeroed between jobs | The same |
| Thread-local data | Copied back from a fresh image | The same, if it is large |
| The stack | Zeroed as deep as calls have ever gone. Closed pages show how deep that is | The same, past 512 KiB |

For the heap we weighed a pool of children (it only makes the damage smaller), a process for any build that allocates (every Rust
`format!` and C++ `std::string` would pay 20 µs a tick), and jemalloc's arenas (a double free goes into its thread cache in silence, and
the next match gets one block twice). The region is 100 lines. It needs a program of its own, since the relay's `malloc` must stay jemalloc.
That program is embedded in the relay, because people copy the one file, and a package may be upgraded under a running relay.

## Large states that mark their writes

Such a game pays only for what changes, and a check of the whole state would undo that. CPU µs to touch 16 bytes of one among 900 cold states:

| State | No protection | Hash it first | Copy to a fence and back (0.5.0) | `mprotect` before and after |
|---|---|---|---|---|
| 8 KiB | 1.0 | 0.9 | 0.7 | 5.7 |
| 32 KiB | 1.2 | 4.3 | 5.2 | 9.3 |
| 148 KiB | 1.6 | 17.1 | 19.7 | 19.8 |
| 1 MiB (100 states) | 1.8 | 97 | 145 | 52 |

We had guessed that `mprotect` would be the cheap one. It, the hash and a process for each match all cost what the old copies did, and this
processor has no protection keys. So above 16 KiB these states are hidden and not checked: each is mapped at a random place in 64 TiB, between
fences, and the wiping above leaves no stale pointer to it. A full child of 150 KB states covers 4 in 10 million of that space. This is
a probability and not a proof. Every checkpoint is still hashed whole. States over 256 KiB run alone, since a child full of them would be slow to restore.

These states are no longer trusted to chance: see [F890](F890-a-state-was-safe-only-by-chance.md).

## What the wild writes found

The test writes up to 32 random bytes within up to 256 KiB of anything whose address a game knows, amid eight innocent matches that rewind.
100 seeds passed at once, and that was luck: seed 737 changed four innocents. Small states, a tick's inputs and the module's thread-local block
lay in the child's ordinary heap, beside data of the child's own that no hash covers. Now a game is shown nothing in that heap: small states have
a pool, and everything else has a fenced mapping. 1,000 seeds at each of three sizes then passed.

For a while the mend seemed not to work, because the compiler's cache did not see the `.incbin` that embedded the child. The linker now embeds it.

## Hangs

Waiting for a verdict would cost the neighbours 50 ms in the shared child and 50 ms more while the suspect ran alone, and a build that hung in every
match would stop its thread. So a batch waits 10 ms for each build, and what is left runs on at ordinary priority. A shared child that stays in one call
for 25 ms more is killed with no verdict. Only the suspect, alone, gets its full 50 ms. The relay reads the child's CPU clock and state from outside, and
sends one ordinary signal at the end to learn the line. Nothing is queued (F248), and no sleep is cut short.

## Smaller choices

- **Hand-over:** an eventfd one way and a pipe the other. A futex would save a call or two, but the pipe also tells of death at once. [The way to the child](the-way-to-the-child.md) measures both.
- **The core:** the prototype lost 57% with the child on another core. An unpinned shard therefore pins itself and the child for the length of a batch.
- **Dying with the relay:** `PR_SET_PDEATHSIG` follows the parent *thread*, and a reload's thread ends. A pipe with `F_SETSIG` set to `SIGKILL` follows the
  process, kills a stopped child too, lets children outlive a killed spawner, and needs no process id.
- **Threads do not survive a fork**, so a module that starts any as it loads is loaded by each child.
- **Blame for silent damage:** a wrong hash does not say who wrote. After a build's third lost child in a short time, all the matches that it loses run alone for a while.
- **Tools** keep a small guard that only reports. It mends nothing after a failed call.
