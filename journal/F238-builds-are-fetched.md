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

**What it changes about trust.** Relays already trusted each other with every match and result. Now whoever has the mesh's secret can also have a module run in any relay's game processes.

**Not covered.** Libraries and assets are no part of a version, and do not travel. A build whose library is gone fails to load, which is logged and tried again ever less often.
One whose assets were overwritten loads, and differs from the other seats.

**Tests.** `Builds.*` on the mock mesh, and `Program.AMatchOutlivesTheRestartOfEveryRelayAfterItsModuleWasOverwritten` on real relays.
