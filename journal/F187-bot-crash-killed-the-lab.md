# F187: a crash in a game's bot killed the lab

**Found by** the test of the clients and the lab.

**How it showed.** The trial died of SIGABRT, with no message.

**Cause.** The lab's bots called `bot` outside the guard. So did the benchmark.

**Fix.** Both guard the call. The lab says which call broke and how, stops its relays and exits with 2.

**Test.** `TrialTest.ABotThatCrashesEndsTheTrialWithTwoAndIsNamed`.
