# F735: relays that started together exited with "Text file busy"

**Found by** a tester's `start/first-start-text-busy`, in about one round of 200 on an empty /dev/shm. Any test that starts a mesh on a fresh machine could fail by it.

**Cause.** `open_named` linked the spawner's program into /dev/shm while it still had it open for writing. Another relay found the name and ran it, which the kernel refuses.

**Fix.** The draft is opened again for reading, closed for writing, and only then linked. Retrying on `ETXTBSY` would have been a timer in place of an order. It costs one `open` for each new build.

**Test.** `NamedCopy.F735...` has inotify say in which order the file was closed and named, so it needs no race. It failed without the fix.
