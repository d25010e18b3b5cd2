# Routine beacons wait for the beat (built, and not merged)

**Problem.** A joined relay's control thread is to take under 1% of a core among 48 listed and 950 joined. On 12 virtual machines of 8 cores it took a mean of 1.48%, from 1.09 to 1.94, and a listed one's 1.97%.
That is `lab/many_relays/many_relays.py idle`, run once for 20 s. A profile among 400 is flat: every wake-up begins with cold caches, and [most are for one probe or echo](joined-relays.md#the-cost-of-a-large-mesh-a-miss).

| Option | Outcome |
|---|---|
| Probe less, or read everything on the beat | Tried before. Failures are known later, or each hop of a creation waits 25 ms. |
| All relays probe at the same instants | Dropped on paper. It would gain on loopback, and nothing across real distances. |
| **Mark routine beacons, and have the kernel put them in a second socket** | Built, on the branch `patient-beacons`. It is read just before each beat. |

The mark is one bit of the trunk's header, taken from its counter. A datagram has it only if all its messages can wait. Checks, retries and news of a failure do not, so they are as quick as before.
A round trip leaves out the time for which a probe lay unread, as it did. An echo comes at most a beat later, which is just what a prober allows before it asks again.

The first socket gets `SO_REUSEPORT` only once it is bound, so a second relay on that address still fails to start. Where the kernel refuses the filter, one socket takes everything.

| Relays, on one busy machine | Joined, before | After | Listed, before | After |
|---|---|---|---|---|
| 128 on 4 cores | 1.24% | 0.77% | 1.53% | 1.06% |
| 400 on 12 cores, under the profiler | 1.31% | 1.00% | 1.59% | 1.53% |

Each figure is one run of 8 s, soon after the start, and relays had been calling each other down. The second row also has members' times in a packed table, where their tree took 1.7% of the profile.

**It has not been measured among 998, and probably just misses there:** 1.48 less 0.3 to 0.5. What grows with the mesh is the view, the cover and `Capacity::seats_left`, each about 2% of the profile among 400.

**Why it is not merged.** With the delay in the mock mesh and the simulator, the control tests and 1,400 seeds pass, as do 81 tests of real relays. But seven stories fail.
Only shifting the simulator's dice fails six, three of them the same. So most are probably chance, but none was traced. Look first at `MemoryLimit.F282...`, which took 4.1 s where 1 is allowed, and at seed 58 of `JoinedSeats.LeaveWithinSeconds...`.
The other five are `Links.NoMatchStalls...`, `Links.FramesDoNotFallAgain...`, `LastInputs.AreRefusedThough...`, `LostFrames.FirstOnes...` and `PlayersLine.ThatIsTooThin...`.
