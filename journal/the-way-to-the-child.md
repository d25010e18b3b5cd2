# The way to a game's process

**The problem.** Jobs, the mailbox and the child's own code were the largest part of a tick that no prototype had touched: 6.9 µs, and 3 more in the kernel. A game with a process for each match paid about 30 µs.
The guess was that copies were the cost, since a view was copied eight times. **That was wrong.** The cost is switching processes, and the first touch of each page afterwards.

All figures are from three cores of a Zen 5 virtual machine whose other cores were compiling. Two copies of one build differed there by up to 12% in `compare`, so each gain is read from `perf` samples of real relays, beside code that had not changed.

## The roofline

A bare program: one real-time thread hands work to 32 processes on its core, four at a time. µs for each.

| | Caches warm | After 2 MB of other work and a sleep |
|---|---|---|
| An eventfd, a pipe and `ppoll`, as in 0.7.0 | 10.8 | 20.5 |
| The same with no timeout | 11.0 | 19.1 |
| A futex each way | 11.1 | 15.1 |
| Ring all four, and wait for the last: eventfds | 6.5 | 13.0 |
| The same by futexes | 6.0 | 13.5 |
| The first row, and the child reads 12 pages at random addresses | 14.6 | 34.3 |
| The same, 8 MiB apart | 13.2 | 20.1 |
| At random addresses, prefetched together | 12.3 | 21.6 |

- Neither the timer nor the kind of bell matters much. A switch costs about 3 µs here, and a hand-over made **three**: the relay has the higher priority, so the child's answer preempts it, and it must run once more to fall asleep.
- A mapping at a random address has three page tables to itself, and they are cold when its process wakes.

## What was changed

| Change | By itself |
|---|---|
| **A chain.** The thread rings all of a build's children, and waits for the last. The others leave their notice in the mailbox, and make no system call but the one in which they sleep | Crates, 20 matches on a core, so 2.5 children in a chain: switches and their system calls fell from 0.39 of the game's own time to 0.30, about 9 µs a tick. Nothing with one child in a batch |
| **Parcels in place.** The child's inbox and outbox are gone, and so are the relay's two streams. The relay copies each answer once, and checks the copy | With the chain, which Skyline Brawl seldom uses: copies and checksums fell from 3.9% of the rest of the thread's time to 3.5% (one profile), which is near the noise |
| **Three calls a tick** (`Resume`, `Step`, `Show`), where Skyline Brawl had five and Breach 24. One answer holds all of a state's views, and grows in the mailbox. A view is copied four times: to the mailbox, out of it, to the history and to its ring | Not measured alone. With everything, Breach's child spends about 0.85 as much outside the game and the kernel |
| **Fetching on waking.** Each slot keeps a footprint, and the child asks for those of all its jobs at once. The rooms that a call is shown lie in one neighbourhood, with their fences as before. Watched globals are compared by a hash, since an unwritten page is shared and warm and its copy is not | The child's time, over the thread's: Skyline Brawl 0.94, Crates 0.99. Watching globals fell from 2.4 µs a tick to 0.2 |

Both sides still check every parcel. A job is checked just before it runs, as it was in the inbox, which a game could write to as well. The notice in the mailbox is one word that the two sides exchange, so each notice takes exactly one way.
States, the mailbox, the stack and the copies of globals stay at random addresses. The mailbox is now a file of up to 16.5 MiB, of which only the touched pages take memory.

A chain's children cannot be timed one by one from outside. Each is charged its own jobs, and a moving mean of what the rest of a chain takes for each child.

## F1570: the mailbox's size met limits that 0.7.0 did not

The relay mapped the whole file for each child. Under `ulimit -v` of 2 GB it then started 102 children, where the day's first build started all 200 that were asked for. Under `ulimit -f` of 10 MB it started none.

| Option | |
|---|---|
| Size the file by the game's state | Dropped on paper: a job's size also follows its ticks and views |
| Grow the file | Dropped on paper: the relay would keep a fourth descriptor for each child, and admit a quarter fewer |
| **Make the file as large as the limit allows, and grow only the relay's mapping** | Kept. It begins at 512 KiB, and `mremap` needs no descriptor. Each job states its largest answer, so the relay knows the room before it rings |

All 200 now start, in 355 MB of addresses against that build's 334, and a match plays under the 10 MB. A job costs one more comparison. One that cannot fit under the limit loses its child, and no match is blamed.

## What failed, or was left

- **Prefetching code,** one line for each 32 KiB of the program and the module, and the C library's functions. The wake then took 15 µs, and saved about as much: a prefetch waits for its page walk, and fills no instruction TLB. Only pages of data that will surely be touched pay.
- **Fetching the next job's footprint in sips,** during the job before, with the slots in a sorted vector ([patch](tried/child-fetches-in-sips.patch)). The child's time outside the kernel and the game was 1.03 of what it had been, over four pairs (0.94 to 1.09).
  The stalls only moved, as they would if they are page walks. Fewer pages would help more than better timing.
- **A prefetch for each page of a large state** ([patch](tried/child-fetches-each-page.patch)). A child of Crates took 1.00 of its time, over four pairs, although a bare program had gained 4 µs.
- **Saving the third switch of a chain's last child.** No system call both wakes and sleeps, on a kernel that preempts. In a bare program with a sleep between batches, a batch cost 34 to 38 µs of CPU as it is.
  With a thread of the relay's that waits behind the children and wakes the shard, it cost 32 to 41: no gain. With children at the shard's own priority and `sched_yield`, it cost 22 to 23. That is 0.7% of a full core,
  and nothing but a watchdog thread could then take the core from a hang. Neither was built into the relay.
- **Huge pages.** In a bare program, copying a cold state of 144 KiB took 33 µs, 29 with a prefetch for each page first, and 22 on a huge page. States on one would have no fences between them, and each seat would take 2 MiB more. Not built.

## What is left

Beside 0.7.0, the day's first build cost 0.99 for a tick of Crates and 0.97 for Breach, so F890's fix had cost neither anything: Crates always ran alone, and Breach shares a child.
At an authority with 20 matches, the way to a process is about a sixth of a tick of Crates, and half of that is switches. The game's own step takes twice as long cold as warm, which is a larger loss, and only sharing a process would mend that.
Breach's way is about a seventh, with only 8 matches to share each switch. So no work here could bring either game near 1.5 times the matches.
