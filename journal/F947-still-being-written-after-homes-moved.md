# F947: a whole recording was "still being written" after its homes had moved

**Found by** a tester, twice, in random operations: `409 not_finished` after a 200. The cause is from reading, and those runs were not repeated.

**Cause.** If pieces had come lately to homes that lacked the rest, a search gave that answer without asking the former homes.

**Fix.** It asks the whole mesh first. That answer thus counts against the limit on such searches.

**Test.** `Searches.F947*` failed without the fix.
