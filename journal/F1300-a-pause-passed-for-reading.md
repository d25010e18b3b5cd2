# F1300: after a pause, a thread had the kernel drop timely inputs

**Found by** a tester, with `pause-thins-timely-inputs`. A thread that was a third busy was paused for 0.2 s, and then dropped up to 40% of its players' datagrams for 0.4 s. Inputs that came 135 to 145 ms late lost their ticks.

**Cause.** A thread thins if it is behind throughout a period of its load, and reading takes 30% of that period. All time between two turns counted as reading, but for the sleep that was planned. So did a pause, and a wait for the core.
A pause that began just after a review made a period of one turn, which was behind and all "reading".

**Fix.** The host times its reading, and only that counts towards thinning. A pause can fall inside the reading too, so one long turn is no proof either: the period must be heavy without its longest, or the one before must have seemed swamped as well.

| Option | |
|---|---|
| Count at most 10 ms of a turn | The tester's trial, which passed the script. But a swamped thread's turns are long: 2,048 datagrams at 150 µs would count as a thirtieth. A thread that waits for its core would still thin. |
| The thread's CPU clock | Dropped on paper. It costs a system call a turn, and hides a flood from a thread that shares its core. |
| Leave out periods of 300 ms, as the load does | A pause of 0.2 s is shorter. |

The scheduler's shares and the test for a flood of junk still go by the old figure, so what a flood may take is unchanged.

**Cost.** Two readings of the clock a turn. A thread whose every turn outlasts a period thins one turn later.

**Left.** The kernel counts the filter's drops together with overflows, so the log still calls them `receive_queue_full`.

**Tests.** `Swamped.F1300*`. `AThreadThatCannotKeepUp...` holds the rule to its purpose.
Both of the former failed with the old rule, by 797 and 571 datagrams. The script held in five runs of five that set up, the last three running, with about 180,000 timely inputs each. A sixth, between those, found its cores crowded.
