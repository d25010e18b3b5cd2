# F707: standbys dropped their seats when no child could start

**Found by** a tester's `hosting/file-limit-loses-match`: at the limit on open files, a sound match was lost with no relay dead.

**Cause.** A standby reads a batch of records into its ledger, and then steps their ticks. If the steps could not be taken, the ledger was ahead of the state, so the seat called itself broken and left, with its log and its vote.
Only games with a kept past went back to a copy. And admission counted neither descriptors nor processes, so a relay filled itself up to the limit.

**Fix.** Every batch can be taken back, and the seat tries again at the next record. `broken` now means only that the log made no sense. The rule for games with a past is gone.
Copying the whole replica for each batch would copy up to 256 KiB of a shared world's ticks. So the ledger is copied, and the state only before a batch's second job, since one job that fails changes none.

Seats now book processes. A relay's children may take half of its open files, at three each, and half of its processes. Seats book three quarters of those, and new matches three quarters of that, which leaves room for the seats of a lost site.
The refusal is `no_room`, short of `processes`. A build whose shared children kept failing gave every match a child of its own, which nobody booked: past the limit, only suspects get one.

Pricing a process as so much memory would have reused the books and beacons whole. But the refusal would have told operators to add memory.

At first beacons did not carry the figure, and a full relay only refused seats when it was invited. A tester showed what that cost: creations took 4 s, got two seats, and held up a drain.
So admission now asks the standbys' sites too, as it does for memory.

**Cost.** A match's tick takes 88,482 instructions where fbf41d8c takes 87,258, or 1.4% more, by `lab/logic_cost/check`. Games that need a process for each match are limited to one new match for about 11 open files.

**Tests.** The four stories in `process_limit_test.cpp`, and `ProcessHost.F707...`. Each failed without its part of the fix.
