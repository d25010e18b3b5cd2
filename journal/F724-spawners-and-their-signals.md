# F724, F725, F733: dead spawners, and signals that were passed on

**Found by** testers' `hosting/dead-spawner-delays-failover`, and `helper-keeps-spawner-dead`, `helper-blocks-restart`, `ignored-sigchld-no-start` and `memfd-noexec-no-start` in `outside/`.

| Id | Cause | Fix |
|---|---|---|
| F724 | A killed spawner was started again only when a send to it failed. That was the next takeover, which then waited for the module to load. If the game had started a process, that held the socket, and no send ever failed | Death is read from `waitid`, at each request and every 50 ms. Unasked, it is started at most every 5 s. Closing the socket on exec would have missed a process that only forks |
| F725 | The spawner ignored SIGTERM by `SIG_IGN`, which exec passes on. A service manager then waited for ever for the game's process | While the module loads, empty handlers stand in. They go afterwards, since they would cut a call's sleep short. A tester found that a process which only forks kept them, so there they now take the default action |
| F733 | With SIGCHLD ignored by a supervisor, `waitpid` fails | The relay and the spawner restore the default |
| F733 | With `vm.memfd_noexec`, a memory file runs only if it was made with `MFD_EXEC` | It is, where the kernel knows the flag |

**What is left.** A takeover while the new spawner loads its module still waits. F733's chart on IPv6 nodes is [another matter](F733-chart-on-ipv6-nodes.md).

**Cost.** One system call for each new child, and for each build every 50 ms.

**Tests.** `GameFaults.F724...`, `SlowStart.F724...`, `F725...` and `F733...` each failed without the fix. The memory file's flag needs a setting of the whole namespace, so only its script shows it.
