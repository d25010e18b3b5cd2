# F754: a SIGABRT from outside a container was saved as the game's fault

**Found by** a tester's `specs/outside-abort-convicts-game`.

**Cause.** With no queued signals left, the kernel drops a signal's sender, so `is_own_doing` took any SIGABRT from process 0 for the game's `abort()`. But every sender in a parent PID namespace is 0 too.

| Option | Judgement |
|---|---|
| Have the filter trap the child's own `tgkill` of SIGABRT | A thread that blocks SIGSYS would die with no report, and tools have no filter |
| Define `abort()` | The C library's own calls, as from `assert`, do not go through it |
| **Look at what the signal interrupted** | A signal that a thread sends itself arrives as its `tgkill` returns, with the call's three arguments still in their registers |

**Cost.** None outside the handler.

**Test.** `Neighbourhood.F754...` queues a SIGABRT with no sender. Without the fix, it convicted sound matches. `FaultsAreToldApartWithNoQueuedSignalsLeft` guards the other side.
