# F716: sound games were saved as `game_fault`

**Found by** a tester's `hosting/valloc-false-fault` and `hosting/mapped-assets-false-fault`.

## valloc

A child replaces the allocator, but not `valloc` or `pvalloc`, so it took their blocks for wild pointers. Both are now replaced. They were the last two in the C library's list of functions to replace.
A lead said that a call which frees its helper thread's block would be blamed too. It is not, and the test keeps that case.

## Mapped assets

`fork` copies no page tables for a file's mapping. So a child's first touch of each page is a fault, whatever the game did as it loaded, and that time was charged to the call. The retry was in another cold child.

| Option | Judgement |
|---|---|
| Populate every mapping before a child starts | Every child would pay for all the assets, in time at a takeover and in page tables. Not built |
| Charge only time outside the kernel | A call that hangs in a loop of system calls would never end. Not built |
| **Excuse 2 µs for each page of a file that the child has newly mapped** | It also covers mappings that the game did not populate, and cold code |

The count is the most that the child has ever had, so dropping pages and touching them again earns nothing. A hang is convicted later by at most half a second for each GiB of assets that it touches first.

**Cost.** One more file of /proc is read as a child starts, and at each look at a child that is late. The slow step itself remains, once in each new child.

**Tests.** `ASoundGame.F716...`, two. Both failed without the fixes.
