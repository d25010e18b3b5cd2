# F270 to F279: what testing the game processes found

An independent test of [the design](game-processes.md) found the first five. Mending those found the rest.

## F272: a game that diverges could not be restored

A match was restored by stepping again from a checkpoint. That takes a deterministic game, so any move between children ended a diverging match as
`nondeterministic`, where 0.5.0 had finished it. There were three causes.

- **Children differed.** In 0.5.0 a game that differs between relays at least agreed with itself on one, so a paused authority was fit when it came back,
  and its relay could serve spectators. The tests' games mix in `getpid()`, the one thing that now differed within a relay. In a call it now names the relay
  again. That alone would have passed those tests and mended nothing for a game that reads a clock.
- **Stepping again.** Once a match is known to diverge, each job brings the state that it uses and fetches each that it makes, so a child holds nothing.
  We weighed going on from whatever the restoration gave: that changes confirmed states. Fetching always costs every sound game a copy a tick.
  States over 256 KiB are left out. They run alone, so only a kill from outside takes their child.
- **One state had two hashes.** A small marking state was hashed whole in a shared child and by its marks elsewhere, so a forgotten mark passed for a neighbour's damage.
  Now the size alone decides. A larger one's next checkpoint on a standby shows the write, the match is marked, and all seats hash it whole from then on,
  which makes it deterministic again. Its unmarked writes up to then, about 2 s of them, are lost, as at a handoff in 0.5.0.

Still lost: a match whose child dies between its first wrong tick and a standby's noticing, and, as in 0.5.0, one that reads a clock and whose authority is deposed.
A copy of the replica for each uncommitted record would mend the second.

## F276: every spectator's view killed a child

The script for K30 still failed after that, two runs in three, and so did a sound game. We blamed the wait for a new child, and removing it changed nothing.
A view between a step in place and its forgetting named a state that the executor had dropped, which it called damage. The retry hid it: the simulator's host
only lost the job, and a relay lost the shared child and went on. It showed once damage convicted a lone match. The direct host now convicts too.

## F270: faults that convicted nobody

A step that closed descriptors left its child unable to answer, or to be killed by its lifeline. The filter now refuses to close any descriptor that was open
at the start, which also guards a module's own files from a neighbour. The kind was wider: garbled answers, damage and stalls outside a call all lost a lone
child with no verdict, eight times over. Each now convicts.

## F271 and F275: the heap

The wipe was never called. Calling it is not enough, since an overrun lies beyond what was allocated, so blocks past the last job's mark are zeroed as they are
handed out. The region shrank from 16 to 2 MiB, because wiping more costs as much as a process. A 32 MiB global in the test's game then showed F275: one more
mapping made a list grow on the calling thread, the freed block of the sealed heap was handed out again, and that build could never share a child.

## F273, F277 and F278: waiting for a child

A thread waited up to 10 s, eight times, for a child to start. Now standbys, spectators and an elected heir ask first and come back later, a question waits 50 ms
and then none for 10 s, and the slots of one match share a process if the module must load in each. A stopped spawner is killed and started again.

Our first version bounded every wait. With a module that loads in 0.5 s, stopping all children then broke both standbys in mid-replay, and lost five matches of six (F277).
A replay cannot be tried again, so it keeps its long wait, behind the question. And a child killed under a stopped spawner was waited for for ever, since
nobody told of its death (F278).

Longest wait for a frame in ms, with the same done on all three relays at once. They ran as `nobody`, with no capabilities and a read-only file system.

| | Children killed | Children stopped | Spawners killed too | Spawners stopped, children killed |
|---|---|---|---|---|
| A module that forks | 20 to 84 | 77 to 138 | 30 to 115 | 177 to 207 |
| One that loads in 0.5 s, in each child | 528 to 577 | 549 to 618 | 1,050 to 1,119 | 1,130 to 1,198 |

## F274: memory that a game keeps

The module's writable size would book every asset for every seat, and resident size misses a copied page. So the relay reads one such child's `Private_Dirty`,
for a thousandth of its time, and books every seat again each period.

## F279: the neighbours' pause

One thread on one core, 76 to 82% busy, with 24 faults of its own build, a half of them hangs, and 12 watched neighbours. The figures are of each one's longest wait
for a frame around each fault, in ms: median, p99, and the worst for a fault that is no hang.

| | 105 matches at 100 µs a step | 400 at 18 µs |
|---|---|---|
| A checkpoint after 20 ms or 128 ticks | 95, 310 | 81, 252 |
| After a hundred times its own cost | 51, 142, 38 | 53, 119, 44 |
| And a hang ends its shared child at 20 ms, not 35, and the suspect runs at a lower priority | 39, 88, 72; and 63, 108, 73 | 37, 78, 80 |

The limit of 20 ms was for one match, but a fault restores a whole child's. The last row's two changes were not measured apart. Its worse run, at 82%, still
misses 100 ms: the suspect's 50 ms and the restoration share the one core.
