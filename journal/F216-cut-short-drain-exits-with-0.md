# F216: a drain that was cut short exited with 0

**Found by** an independent test of the operator's tools, in its part on drains.

**How it showed.** A relay whose drain waited for the only copies of five recordings, or for a match with no other seat, exited with 0 after a SIGINT. The manual says that 0 means it owes nothing, so a script might wipe that disk.

**Cause.** The exit status came from the relay's last status, which only a drain that has run to its end leaves. No status was read as no debt.

**Fix.** No last status is a failure: the relay says that the drain was cut short, and exits with 1.

**Weighed.** Asking for the debt just before stopping, and exiting with 0 if there was none. But a drain that has not finished its sweep does not know what it owes.

**Cost.** systemd restarts a relay that is cut short in a drain which the API began. It does not after `systemctl stop`.

**Test.** `Program.OneSigintCutsShortADrainThatTheApiBegan` now checks the status and the advice, and fails without the fix.
