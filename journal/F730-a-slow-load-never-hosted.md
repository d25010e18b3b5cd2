# F730: a module that loaded for over 10 s never got a match

**Found by** a tester, with `hosting/slow-threaded-load-never-hosts`. Relays accepted the module, and every creation got 503.

**Cause.** A module that starts a thread is loaded again in each child, and a child that had not started within 10 s was ended. The same limit struck any module that slow once its spawner had died.

**Fix.** The spawner times its first load. A child gets 10 s and four times that: its spawner may have to load first, and the core may be shared.

**Left.** A creation waits 8 s at most, so one that finds no spare child still gets 503. In the script the second try succeeds.

**Cost.** A child that is really stuck as it loads is replaced later by as much.

**Test.** `ProcessHost.F730...`, which failed without the fix.
