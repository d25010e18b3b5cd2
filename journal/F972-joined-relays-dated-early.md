# F972: a joined relay dated results up to a second early

**Found by** a tester, with `joined-relay-misdates-results`: `started_at_s` was before the second of the request.

**Cause.** The control plane learns the date from its store. A joined relay's gave whole seconds.

**Fix.** Both stores now date their outcomes by one function. It costs nothing.

**Test.** `DisklessStore.F972*`. The class was private to the relay, so the test was not run against the old code. The script showed the bug there.
