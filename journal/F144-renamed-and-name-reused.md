# F144: a renamed relay started on an empty folder if its old name was used again

**Found by** reading the fix of [F86](F86-renamed-with-its-site.md), as two leads: relays that swap names, and a rename beside an addition that takes the old name.

**Cause.** The search for the old folder skipped those named after any relay of the file.

**Fix.** It skips none. A folder counts only if its record gives our id that name, which no other relay's present record does.

**Not covered.** Two relays of one machine that swap names start on each other's folders. Both stay in the mesh, so repair finds every result.

**Test.** `LayoutFile.IsFoundInTheOldFolderThoughAnotherRelayHasTakenItsName`, which failed before.
