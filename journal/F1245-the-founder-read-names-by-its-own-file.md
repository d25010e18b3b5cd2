# F1245: the founder read a request's sites by its own mesh file

**Found by** a tester, with three scripts. In each, a match with `sites` was created while the relay that was asked and the founder had different files.

| Script | What showed |
|---|---|
| `born-amid-renaming` | By the founder's old file, an allowed name was an excluded site's. It followed that site, for good. |
| `late-founder-takes-namesake` | The same, through a former mesh: [F1241](F1241-a-new-site-taken-for-its-namesake.md) at a founder. |
| `born-at-late-relay` | The founder had restarted with the new file, and never knew the name. The match lacked that seat, and took it at the next site of that name. |

**Cause.** The names came from one file, and their digests from the other.

**Fix.** The relay that reads the request sends the digests, and its notes of excluded sites, with the offer. The founder starts from those, as a standby does from a snapshot's.

**Tried.** A founder that refuses when its file gives an allowed name to another site. That cured only the first script.

**Cost.** An offer with `sites` grows by about ten bytes for each site of the mesh. Others do not change.

**Tests.** `ANameThatChangesHands.F1245*` failed without the fix. `ARenamedSite.F1245*` was not run without it, but its script was. The three scripts pass on real relays.

**Left.** While a name changes hands, such a creation takes 4 s and has two seats until its founder reloads, as in 0.6.0.
