# F976 (open): recordings were evicted out of turn after a drain

**Found by** a tester, in one round of `recfuzz 6`. Four relays had 1 MiB each. One drained while another was killed and restarted, exited with 0, and got a new disk.
Then 52 of 400 recordings were `recording_evicted`, and the newest of them had 103 older ones kept. Two runs on full meshes lost 4 and 18.

It is not known whether the drain or the mending after it evicted them. There is no test yet.

By reading, `Sweep::conclude_leaving` may count an old recording as safe while a relay with room is briefly down, or accept a copy that is about to be evicted.
