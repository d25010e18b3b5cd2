# F105: relays that started before any other had reloaded created matches that those denied (partly fixed)

**Found by** reading the guard, as a lead, and shown on the mock mesh.

**How it showed.** Three new relays were started with the new file, and no old relay had it yet. They created matches among themselves, and the old ones answered `no_such_match`.

**Cause.** Old relays ignore strangers, so they seemed down. The new ones knew of no former roster, and drew ids whose homes were their own.

**Fix.** A relay that has yet to learn the mesh's past founds no match until it has heard from all but one site, or all but 5% of the relays.

**The second fix,** for an old mesh that is that one site, or that 5%. To the new relays it is exactly a new mesh in which some have not started, so the old ones have to notice. They open the probes
of relays that their file lacks. If two of those have yet to learn the mesh's past, they deny nothing until they reload. A removed relay that still runs knows the past, and does not count.
At first any mesh did so, and one whose edit was taken back never caught up while the new relays ran on. Now only a mesh that they could overlook does.

**Still wrong.** If the new relays cannot reach the old, or have been down for two minutes. Each side then sees just what it would in a mesh where it is right. Only refusing matches in a new mesh until every site
has run would cure it, and 0.4.0 takes them.

**Cost.** A new mesh takes no match while relays of two sites have never run. An old relay that has not reloaded answers `unavailable` for unknown ids, and says that it is catching up.

**Tests.** `MidChange.RelaysThatStartBeforeAnyOtherHasReloaded...`, `MidChange.ALoneSiteDeniesNoMatch...`, whose first check failed before and whose second is expected to, `MidChange.RelaysThatWereRemovedAndStillRun...`
and `MidChange.ANewMeshTakesMatchesThoughOneSiteHasNeverRun`.
