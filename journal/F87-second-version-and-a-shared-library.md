# F87: a second version passed its trial, and then ended or wedged the relay

**Found by** an independent test that read F46's fix for what differs between the trial and the relay. A game linked gflags or protobuf dynamically, and its second
build came by reload. With gflags every relay exited. With protobuf an exception left `dlopen`, and the next crash of a game hung its shard, as did the exit after a drain.

**Cause.** A shared library is loaded once for all versions, and these two reject a name that is registered twice. The trial's process held no earlier version, so only the relay saw the clash.

**Fix.** The trial now reports whether the module brought in a library that the program does not start with. If it did, a second trial loads every earlier version that did so too,
in the relay's order and through `tw_game_entry`, and then the new one. A failure there is a refusal, which gives the library's last words and says to link statically or restart.
An earlier version whose `tw_game_entry` now fails is passed over, since its assets may rightly be gone.

**Considered, and not built.** Loading all earlier versions each time would read up to 256 sets of assets at every reload, and let one old version keep out games that share nothing with it.
Counting libraries in the relay would miss a version whose library another had brought already. Comparing libraries by name would miss one file that has two.

**Cost.** Such a game's second version is refused, not run. A version with shared libraries loads a third time, and the earlier ones once more each, all in one process's memory.
If one of those can no longer be opened (its library was removed, or a static constructor misses a file), new versions with shared libraries are refused until a restart.

**The rest.** That fix missed a clash in a library that the relay links itself, such as its logger, which also takes each name once. A module now counts as sharing if it names any library but the C and C++ runtimes.
`SharedLibrary.VersionsAlsoMeetInALibraryThatTheProgramLinks` ended the test program before. And the guard no longer asks `dladdr` where a fault was, so a lock of the loader's that was never released cannot stop a shard.

**In a match.** A library that a game opens only during a match has no trial. If its start-up code exited, crashed or hung, the guard ended that match, but the loader stayed locked, and the next reload and the exit hung.
Refusing `dlopen` in a match would break games that work today, and a trial takes longer than a call may. So after a failed call the guard releases the loader's lock (`game/loader_locks.cpp`). The C library has no call for that:
the lock is found among the loader's variables, as the recursive mutex that this thread owns. The loader's lists are in order while start-up code runs, which may itself open libraries. While they are not, it holds a second lock,
and nothing is released. An overdue call is therefore given 2 s to leave the loader, as it is for the allocator. `Containment.ALibraryThatFailsAsACallOpensItLeavesTheLoaderFree` waited in vain before.

**Not caught.** A file so damaged that the loader itself crashes during a match, which is left with [K34](K34-game-ended-relays.md). Nor is a clash caught that shows only with the library as it was before it was replaced on disk,
or only after an earlier `tw_game_entry` that now fails.

**Tests.** `SharedLibrary.AVersionThatItsRegistryRejectsIsRefused` and `SharedLibrary.AVersionIsMetThoughAnotherBroughtTheLibraryAndItsAssetsAreGone` ended the test program with status 1 before.
`SharedLibrary.AVersionThatSharesNoneIsNotLoadedAgain` passed before too, and bounds the cost. They use a small registry of their own: the fix was not run with gflags or protobuf themselves.
