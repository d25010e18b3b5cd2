# The relay's heap on huge pages

## The problem

The first profile of a loaded relay had 58% of its time in our own code, and nearly all of that on single loads: the
first touch of a link, a player or a log. A shard with 150 matches and 300 standbys walks tens of megabytes every tick.
In a virtual machine each TLB miss is a two-level walk, and many kernels give huge pages only to memory that asks.

## What was tried

glibc's allocator asks only if the environment tells it to (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), which a program
cannot set for itself and an operator would forget. jemalloc takes `thp:always` from a symbol in the program. mimalloc was
run too, on a crowded machine, and showed no advantage over either.

Runs on that crowded machine suggested anything from a loss to 25%, and were useless: the bots had fallen behind, so the
relays were doing different work. On a quiet 32-core AMD EPYC, with 600 matches on three AF_XDP relays, in matches per core
of the relays' own processes:

| Method | glibc (18f4556) | jemalloc, huge pages (af89c0d) |
|---|---|---|
| One after the other | 360, 407, 369 | 397, 383, 386 |
| Both at once, on half the cores each, swapping halves | 355, 351, 369, 364 | 375, 371, 390, 384 |

The first method could not tell them apart, because the machine's own speed drifts by more than the effect. The second
cancels the drift: 5.5 to 5.7% in every pair. The largest relay grew from 101 to 138 MiB.

jemalloc stayed. The worry was that faulting in a huge page would make a tick late, but frames were on time at least as often
(99.997% or better, against 99.908% at worst).

The larger gain came from not missing in the first place, by gathering a match's datagrams and handling them together.

## The fault did matter

On another virtual machine, runs kept missing the service level at 99.85 to 99.89% of frames on time. Tracing page faults showed
eight in six seconds among three shards, long after the ramp, as heaps crept up to their peaks. There the first touch of a huge
page takes 4.3 ms, since the host has to find the memory too. That is two late beats in a thousand.

Each shard now has a thread that keeps two chunks of 2 MiB faulted in, and jemalloc takes them through an extent hook
(88c469e). The same trace then showed no fault. Allocating and freeing from the other thread would have needed no hook, but
while it held the free memory the shard would have been the one to grow. An allocation over 2 MiB still faults on the shard.

## The hook could deadlock

The hook was first set on whichever arena a shard's thread had been dealt. With more threads than arenas, which is four for each
CPU, that can be jemalloc's first. A thread whose first act is to free a large block then calls a hook while it holds that arena's lock. The
hook has jemalloc set the thread up, which allocates from the first arena, and the thread waits for itself. `relay_test` hung once, and this is
the only cause found: the watcher forks before any thread starts, and the guard's signal handler allocates nothing. Each shard now makes an
arena of its own. `ShardHeap.AThreadWhoseFirstActIsToFree` hung every time before that.
