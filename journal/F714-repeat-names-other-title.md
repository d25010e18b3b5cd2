# F714: a repeated creation named another title

**Found by** a tester, with `calls/repeat-names-other-title`.

**Cause.** A binding held its game's version only, so the reply took the name from the default game of the moment.

**Fix.** A binding also holds the name, `worst_rtt_ms` and `far_flung`. For one that 0.6.0 stored, the name is that of the listed build, or else the match is looked up. If that fails too, the answer is `503`.

**Cost.** About 10 bytes and the name, in each binding.

**Tests.** `backend.repeats_test.Repeats`, `test_a_creation_keeps_its_game_...`, and `KeyedCreation.ABindingOfRelease060...` for old rows.
The first fails on 0.6.0.
