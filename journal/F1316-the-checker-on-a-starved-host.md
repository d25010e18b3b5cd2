# F1316, F1317: two false convictions on a starved host

Both came from runs of `launch-relay.toml` whose host took an eighth of the machine. Neither history was kept, so the tests are built from their descriptions.

## F1316: a kill lands late

Ten inputs were refused as too far ahead by a relay that the lab believed dead. The lab took a log to end 5 ms after the turn in which it meant to kill its
relay. That relay sent frames for up to 258 ms more.

| Record | Why not, or why |
|---|---|
| The time after `kill` returns | Right for SIGKILL only. SIGSTOP waits for one thread to be scheduled, and a cut for the proxy's next turn |
| The process's exit, from a pidfd | It comes after the memory is torn down, so it would excuse more on every healthy run |
| **The last datagram that the proxy let through from that relay** | Kept. No inherited record can be newer, whatever the fault. The proxy has the kernel's time of arrival |

The proxy keeps that time for each trunk, and the injector follows those that a fault silences. The notice of a death comes from another process, and is left out.
The bound is never earlier than the fault's start. On a quiet machine it is up to 5 ms *stricter* than the constant, which is gone.

`may_have_inherited_refusal` also passed over an input that was handed to the successor while it was a standby, which passes inputs on. It now takes a delivery to any relay before
the log's recorded end, less the 5 ms by which a delivery may be noted late. This half is no new record: trunks are sealed, so the lab cannot see one input being passed on. It applies
only to an input stamped over 300 ms past its client's newest frame.

## F1317: a client with no frame

Such a client names epoch 0, so all its inputs passed for inherited ones, however long after the takeover. The successor's overflows were consulted only around the takeover.

Leaving those inputs out would have lost a check, since the ordinary rule cannot judge them either. The checker now notes when each epoch's first frame left. An input that a client with
no frame submitted after that is still judged, but like any ordinary input it is `unchecked` if a drop, a lapse or a muted authority was recorded as it arrived. With no such record it convicts as before.

**Tests.** `ReportTest.F1316*`, `TakenOver.F1316*` and `TakenOver.F1317*` failed on the old rules. Each has a case that still convicts, or a bound that is exact.
No starved run was repeated.

## Failed runs

Three things lost records. A new trial replaced the last in its folder: one that missed or did not finish now moves to `failed/N`. `bench` deleted every run that only missed.
And a test's `ScratchFolder` was removed while an exception unwound, before the test counted as failed. The summary now also counts violations by promise, for a run of which only the output is left.
