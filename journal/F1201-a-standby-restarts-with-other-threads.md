# F1201: a standby that restarted with other threads cost a pair its matches

**Found by** a tester, with `new-threads-lose-pair`. On two sites the standby's relay restarted with another `threads`, and 3 to 6 of 9 matches were lost in every run, though their authority never failed. 0.6.0 loses all nine.

**Cause.** An authority goes on alone once it has proof that its partner's process is gone: a pulse from another run. A run was a thread's, and health is kept for each pair of threads.
With other threads a match maps to another port, and that pair had never heard the old run.

**Fix.** A run is now the process's `Life`, which all its threads share. A pair's first pulse is set against what the thread has heard from the relay's other ports. That serves every reader of `restarted_at`.

**Not chosen:** the control plane's news of a new life. It can reach a shard after the new process has been seated, and would then drop a living seat. Nor is a changed port any proof, since a reload may come before the restart.

**Cost.** None to speak of: one search of a thread's peers for each new one.

**Test.** `Threads.F1201ThatAStandbyRestartsWithCostNoMatchOfTwoSeats` failed in all four of its cases before. The tester's script now holds in its four variants.
