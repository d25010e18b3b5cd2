# F55: `mesh check` missed relays that had not taken a new build

**Found by** the independent test of the operator's tools (`mesh-check-misses-game-build`).

**How it showed.** After the file went from `v1/game.so` to `v2/game.so`, relays that had not reloaded gave "no problem found".

**Cause.** The file's fingerprint has only a module's file name, and relays' versions were compared with each other but never with the file.

**Fix.** If the file's modules are on the machine, the check loads them, and names each relay that offers other versions.

**Set aside.** Putting the whole path in the fingerprint would call copies different whose folders differ lawfully, and would miss a build that is replaced in place.

**Cost.** The live check loads the modules, as `--offline` does.

**What remains.** On a machine without the modules it can still only compare relays with each other.

**Test.** `Oversights.RelaysThatMissedANewBuildOfAGameAreNamed`.
