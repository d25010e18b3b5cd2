# F145: a relay wrote `layout` and recordings into a folder that had become another's

**Found by** reading the fix of [F80](F80-remade-folder-unlocked.md), as a lead.

**How it showed.** A running relay's folder was replaced by one that another had locked. Its results were refused, but it wrote its `layout` there, and would open `recordings.db`.

**Cause.** Only the store of results knew of the lock.

**Fix.** All three share it, as a `DataFolder`, and claim it before they make a file.

**Tests.** `Relays.OneWhoseFolderHasBecomeAnothersWritesNothingThere` and `OnDisk.NoFileIsMadeInAFolderThatAnotherRelayUses`, which failed before.
