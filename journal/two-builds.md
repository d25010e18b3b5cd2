# Measuring a tick, and comparing two builds

**Problem.** The count of instructions leaves out the kernel and the trip to the child, and showed twice the gain of one prototype and the wrong sign for another.
CPU time has everything, but on a shared host it moved between 52 and 109 µs a tick within one run. These machines have no hardware counters.

| Option | Verdict |
|---|---|
| Hardware counters | `<not supported>` in the virtual machine |
| Runs in turn | The same build's mean went from 141 to 132 µs in five minutes on a quiet host, which is twice the 3% that we want to see |
| **Both builds at once** | Kept. A latch starts their warm-ups together, and they swap places each round |

**Shared cores or their own?** I expected sharing to win, since both then meet the same stalls. Two copies of 0.7.0, 30 matches a relay, on a 32-core EPYC. Each cell has three
comparisons of four rounds. The three rows ran side by side, and no round was void (the host took at most 0.72%).

| | µs a tick, first copy | Ratio of the means | Single rounds |
|---|---|---|---|
| Loopback, shared | 141.3, 134.5, 132.2 | 1.005, 0.993, 0.994 | 0.980 to 1.016 |
| Card, shared | 114.9, 107.6, 107.2 | 0.993, 0.996, 0.994 | 0.953 to 1.021 |
| Card, own cores | 127.6, 120.5, 120.1 | 0.998, 1.001, 0.996 | 0.986 to 1.012 |

Own cores are three times as steady. The likely cause is that on a shared core one mesh always wakes first and pays for that; sharing is also a tenth cheaper. So each mesh has its own where there are 12, and
they share on a smaller machine. A first version had a flag for this. On three cores of a busy machine, with the bots on them too, two rounds gave 1.031 and 0.976.

**The parts.** Threads' and children's times are the scheduler's own. The line between a shard's own time and the kernel's comes from the 250 Hz tick, and I feared that it would beat against the
shard's 2 ms turns. In two runs it gave the kernel 74 and 70%, where `perf` at 997 Hz gave about 70 and 72. So it is good to a few points: two copies differed by up to 5 µs there, with totals 0.7 apart.
A sampler of our own would be better, and would need a privilege and disturb the total. In the third row a tick was 43 µs in the shard, 15 in the child, 51 in the kernel and 11 in other threads. That is a light load, where waking counts for much.

**The guard.** No count on real relays repeats: a slow machine makes larger batches and more repeats. So `lab/logic_cost`, on simulated time, now also counts what the kernel and the child would charge for: datagrams each
way, trunk datagrams, sends, sleeps and batches of jobs. They are exact, and `check` fails when one rises by 4%. They are not weighed against each other or against instructions: a change that trades one for another needs `compare`.
They do not see bytes copied to the child, or a system call in the relay's shell. `TickCost.*` checks on real relays that a game's burn shows in `child`, and that the parts add up through a kill.

Four more counters stopped GCC from inlining a lambda of `Rig::totals`, whose name then matched the pattern at which callgrind dumps. The count became 0, and the check's lower bound caught it.

**Another release.** `--relay` takes the games beside the program, for the bots and the checker too. `AnotherRelease.*` holds the lab's mesh file to the keys that 0.7.0 knows.
