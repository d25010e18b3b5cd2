# F924: Ctrl-C at a pair's authority lost its matches, where SIGKILL did not

**Found by** a tester, with `stopped-authority-loses-pair`. 0.6.0 has it too.

**Cause.** An orderly stop destroyed each seat and its will, so the watcher had nothing to announce.

**Fix.** A thread that has left its loop for good sends those notices itself.

**Cost.** It takes 20 ms longer to stop.

**Test.** `Program.F924...`.

No run without the fix was made of these tests.
