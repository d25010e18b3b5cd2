# F2: the guard counted entry relays as homes

**Found by** the independent test of the operator's tools (`entry-relay-defeats-guard`).

**How it showed.** With an entry relay on a site of its own, a file that replaced every real home was taken. A file that only dropped three entry relays was refused.

**Cause.** `layout` listed every relay without its role, and the guard worked homes out from that list.

**Fix.** The guard, the record and `Homes` now share one `Roster`, which never has an entry relay in it. Turning a home into an entry relay counts as removing it.
A file of 0.4.0 has no roles, so those of the present mesh file are used for it.

**What I did not do.** Recording the role, and waiting for former homes that are entry relays now. Relays that had forgotten a roster would then disagree with the
others about whom to compare with, and the change would never finish.

**Cost.** An entry relay that leaves the file in the same step as the upgrade is taken for a home, so two of them may be refused.

**Tests.** `Guard.EntryRelaysAreNoHomes`, and `LayoutFile.OfRelease040GuardsItsHomesAndNotItsEntryRelays`. Neither can be built against the old guard, so only
the script was seen to fail without the fix.
