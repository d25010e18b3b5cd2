# F1062: one relay with an old file stopped every relay that was added since

**Found by** a tester, with `old-image-stops-mesh`. A machine came back from an old image. The three sound relays then called themselves removed, refused every creation and saved nothing. Release 0.6.0 goes on.

**Cause.** The fix of [F762](F762-removed-relay-runs-again.md) took any file that lacks a settled relay for a later one. But a relay can go back to an earlier file, and files have no order.

**Fix.** A no now says how many homes share the sender's file. It counts only if those are at least as many as still answer the asker, or are all that this file lists, and more than one.
A relay that has just started or woken first waits to hear both sides.

| Option | Why not |
|---|---|
| Count heads alone | After a mesh has shrunk, its removed relays can outnumber it. |
| A number that rises with each edit | An empty disk has none, and a reload of an old file would raise it. |

**Left.** Removed relays go on if they outnumber the present ones, and each of those that they reach has yet to hear from some other since its start. Old files on as many relays as have the new one, or on all that an old file lists, still stop the newer relays: that is just what a removal looks like.

**Tests.** `AnOlderFile.F1062...` failed without the fix. `RemovedRelays.SaveNoResultThoughTheyOutnumberTheMesh` guards the other side. Two older `AnOlderFile` tests need a relay that thinks itself removed, and now put the old file on two of four relays.
