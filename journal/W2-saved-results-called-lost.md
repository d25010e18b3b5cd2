# W2: the checks excused `presumed_lost` for a saved result

**Found by** the review of weakened checks. It hid [K10](K10-presumed-lost-without-proof.md), which the changelog called fixed.

**Cause.** The simulator's backend failed only `no_such_match` and `not_finished` after a save, and the trial's checker excused a loss near a fault.

**Fix.** Both now fail it, in `lab/sim/fixture.cpp` and `lab/check/saving.cpp`. That came with K10's fix, and `tests/check/check_test.cpp` holds the checker to it.
