# F1247: a founder with an older file renames a site backwards

**Found by** a tester of [F1245](F1245-the-founder-read-names-by-its-own-file.md), whose fix causes it. 0.6.0 and the build before are right. Each form showed in 8 of 8 matches, twice.

| Script | Edits |
|---|---|
| `born-as-a-name-is-inherited` | One removes site c, and renames e to c |
| `born-at-founder-that-skips-an-edit` | One renames e to h, and the next adds a relay there. The founder reloads once for both. |

The match is asked for under the new name before its founder has reloaded. It keeps two seats, and later takes a third at an excluded site that is named e. No result is lost.

**Cause, by reading.** The founder finds the request's digest under the old name in its own file, and renames the site back. After its reload the way forward is refused, as a move would be.

**Decision.** The fix of F1245 stays. It mends three cases with the same outcome, one of which takes only a plain renaming.

**Not tried.** A founder could keep the requested name until its own file has that name with that digest.

**Test.** `ARenamedSite.F1247*` has the first form, and is expected to fail.
