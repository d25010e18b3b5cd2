# The leak check crashed after a test had passed

**Found by** CI. `Guard.SurvivesEachFailureAgainAndAgain` passed under ASan, and LeakSanitizer then died at exit, in `ScanRangeForPointers`, on the address 0x4f0. It did so in every run of that build.

**Cause.** The sanitizer guesses how large a loaded module's thread-locals are. If their block begins 16 bytes into a page, it takes what lies before it for an old glibc's header. With `verbosity=2` it says so once in this test: `glibc >=2.19 suspected`.
Where a block lies depends on all earlier allocations, so any change could bring this on or hide it. No code of the product is involved.

**Fix.** CI runs with `intercept_tls_get_addr=0`. The leak check stays on, and so does every check of memory accesses.

**Test.** That test failed three times of three without the option, and passed three times with it.
