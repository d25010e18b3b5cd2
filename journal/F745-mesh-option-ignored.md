# F745: `TIDEWATER_MESH` beat `--mesh`

**Found by** a tester, with `doors/mesh-option-ignored`: a drain meant for a staging mesh stopped a live relay.

**Cause.** Every command's `--mesh` wrote to one variable, and each had CLI11's `envname`. CLI11 also fills in the options of commands that do not run, so a later one overwrote what was typed.
`TIDEWATER_RELAY` shared its variable with the match's id in the same way.

**Fix.** No option has `envname`. `TIDEWATER_MESH` is read once, as the default. `TIDEWATER_RELAY` is read only by `relay`, and only without `--name`. It costs nothing.

**Test.** `backend.commands_test.Commands`, `test_what_is_typed_beats_the_environment`. It fails on 0.6.0.
