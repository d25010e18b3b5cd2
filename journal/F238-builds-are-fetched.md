# F238: restarts lost the matches of a module that had been overwritten

**How it showed.** `studio/overwritten-module-loses-match`: the module is overwritten and reloaded, as the manual allows, and four relays are restarted 12 s apart. The match was lost at the third.

**Cause.** An old build lived only in the processes that had loaded it. Each restart took away one relay that could seat its matches.

| Option | |
|---|---|
| `mesh check` warns | It passes the script, and an unattended restart loses the match all the same. |
| Each relay keeps its builds on its disk | No help to a new relay, an emptied disk, or a relay with no disk. It also needs a rule for deleting them. |
| A recruit fetches the build when it is invited | My first plan. An invitation expires in under a second, so the group needs a new state, "invited but loading", and placement must choose relays that cannot host yet. The transfer and the load would come just when the match is a seat short. A spectator's relay, which needs the build too, is never invited. |
| **Beacons say which builds are in play, and a relay fetches those that it lacks** | Built. Groups and placement are unchanged: a relay says that it can host a version once it can. Spares are ready before they are needed. |

I meant to spread only builds that had left their relay's file. But an operator who overwrites the module and restarts the relays in turn, with no reload, never has such a relay.

**The transfer.** The receiver asks for one datagram's worth at a time, and the sender keeps no state. A trunk would carry 64 KiB in a message, but loses all of it with any one datagram.
The window is 8 to 128 parts, since probes share the port. The hash is checked before anything is loaded, off the control thread.
`Builds::want` takes any version, so a relay with no modules of its own can use it for the builds that another offers.

**Cost.** A byte or two in each beacon. A build that is in play anywhere reaches every relay, also those that will never seat it. During a rolling reload, a relay may fetch the new build before its own file names it.

**What it changed about trust** was a hole: see [F720](F720-F721-what-the-secret-allows.md).

**Not covered.** Libraries and assets are no part of a version, and do not travel. A build whose library is gone fails to load, which is logged and tried again ever less often.
One whose assets were overwritten loads, and differs from the other seats.

**Tests.** `Builds.*` on the mock mesh, and `OverwrittenModule.*` on real relays.

## Open: overwritten assets

The plan was to hash the files that a module reads as it loads, and to refuse a fetched build whose hash differs. Before building it, we tried its outcome on three real relays, restarted 6 s apart, by making the module itself refuse. One run each:

| A relay whose assets differ | The match |
|---|---|
| Loads the build, as now | Played on through two restarts. At the authority's it was saved as `nondeterministic`, with every tick. |
| Refuses it | Stopped at the second restart, and was `presumed_lost` after the third. |

So refusing is worse: a seat that replays wrongly still holds the log and a vote. Making assets part of the version refuses in the same way.

Only the old assets would help. Relays would have to copy every file that a module reads, of any size, send those with the build, and redirect the module's own `open` calls and its helpers'. Nothing tells an asset from a machine's own file, such as a key, which must not travel.
That needs a mesh file that names the assets, and a game ABI that hands them over.

`OverwrittenModule.F238PlaysAlikeThoughItsAssetsWereOverwrittenToo` is marked as a known bug.
