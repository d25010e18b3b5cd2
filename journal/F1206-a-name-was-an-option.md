# F1206: the example backend took a name for an option

**Found by** a tester, with `backend-name-is-an-option`. `backend create` failed for a player named `-xX_ada`.

**Cause.** Debian's jq reads options even after `--args`.

**Fix.** Each player is passed with a first character, which the filter drops. The other calls use `--arg`, which takes any value.

**Test.** Every match of `tests/examples/play` now has such a name. The tester's script failed before and holds now; the changed test was not run on the old backend.
