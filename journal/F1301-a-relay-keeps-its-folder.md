# F1301: a relay lost its data folder when the path came to lead elsewhere

**How it showed.** The folder was renamed, a link to it was changed, or something was mounted over it. The relay took a reload, wrote `layout` into the new place, and could neither read nor save results. Restarts in turn then denied saved ones.
Three real relays show it: after a rename not all came to hold both results, and after a changed link `match result --wait` failed.

**Cause.** Every file was opened by the folder's path. SQLite resolves links once, as it opens a file, so the relay's own checks and SQLite could even look at two different folders.

**Fix.** `DataFolder` holds the folder open, and every file in it is reached as `/proc/self/fd/N/./NAME`.

| Option | Why not |
|---|---|
| Resolve the path once | It cures a changed link, but not a rename or a mount. |
| `openat` everywhere | SQLite takes only names, so it would need a file system of our own, and some sixty calls of `std::filesystem` would change. |
| Make it the working folder | That belongs to the process, where the mesh file's path may be relative, and tests run several relays. SQLite would make the path absolute anyway. |
| Exit when the path changes | A restart on the new, empty folder is the very loss. |

SQLite resolves `/proc/self/fd/N` like any link, and would open its log and index by the real path, which a mount hides. So its `xFullPathname` leaves these paths alone. A database that is itself a link is still resolved, since its log has always been beside its target.

A folder that has been *deleted* cannot be written to. As before, the relay makes it again at the given path, or takes what is there if no other relay has locked it. The new folder gets the old descriptor's number, so no path that is kept goes stale.

Messages name the folder's present place, so that "delete `layout`" means the right file. The next start must go by the path, so the relay logs `data_folder_moved` whenever it writes its record, as at each reload.

**The other paths.**

| Path | |
|---|---|
| The mesh file, secrets' files, certificates and game modules | Read anew at each reload, and at no other time. They are meant to be replaced, often by changing a link. |
| A loaded module, the spawner, the gateway's and the watcher's program | Already held by descriptors, or by `/proc/self/exe`. |
| A game's assets and libraries | The game opens them. |

**Cost.** One descriptor, and one more link to follow in the few `stat` calls of each batch of writes. No tick touches the folder.

**Tests.** The three `MovedFolder.F1301...` that rename or relink failed first, and `HiddenFolder.F1301...`, which mounts, fails on 0.7.0. `Relays.OneWhoseFolderHasBecomeAnothers...` waited for the store to fail after an exchange of folders, which was this bug. It now also deletes the first folder, and asserts the same.
