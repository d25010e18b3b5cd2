# F44: a new build ran the old build's constants

**Found by** the independent test of games. After a reload, matches of a new C++ build were scored by the old build's table, and their results named the new version.

**Cause.** g++ gives inline variables and `static constexpr` members the binding `STB_GNU_UNIQUE`. glibc keeps one of each name for the whole process, and `RTLD_LOCAL`
does not change that. Looking for the same mistake showed a second form, which needs no reload: any visible function of a module loses to one of that name in
the relay's libraries. A studio that brought its own `sin`, as the manual says to, could get the C library's.

**Fix.** The copy that is loaded is edited first (`game/elf_file.cpp`). Each symbol that the module defines and refers to becomes protected, and is no longer unique.
The allocator's functions are left alone, because the C++ library would free with one allocator what the module took from another.
The version is still the hash of the studio's file. The copy in `/dev/shm` has a new name, or a relay would pick up the unedited one that 0.4.0 left there.

**Considered, and not built.** `RTLD_DEEPBIND` would bind the module to glibc's `malloc` while the C++ library uses jemalloc's, and the sanitizers refuse it. `dlmopen` has 16 namespaces.

**Cost.** A module no longer shares an inline variable with a library that it links dynamically, from its second version on. A recording that 0.4.0 made with the wrong constants or functions does not replay.

**Tests.** `Neighbours.EachVersionHasItsOwnInlineVariables` and `Neighbours.AModuleCallsItsOwnFunctionThoughTheProcessHasOneOfThatName` in `tests/game/neighbours_test.cpp`. Both failed before.
