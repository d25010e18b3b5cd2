# F105: relays that started before any other had reloaded created matches that those denied

**Found by** reading the guard, as a lead, and shown on the mock mesh.

**How it showed.** Three new relays were started with the new file, and no old relay had it yet. They created matches among themselves, and the old ones answered `no_such_match`.

**Cause.** Old relays ignore strangers, so they seemed down. The new ones knew of no former roster, and drew ids whose homes were their own.

**Fix.** A relay that has yet to learn the mesh's past founds no match until it has heard from all but one site, or all but 5% of the relays.

**The second fix,** for an old mesh that is that one site, or that 5%. To the new relays it is exactly a new mesh in which some have not started, so the old ones have to notice. They open the probes
of relays that their file lacks. If two of those have yet to learn the mesh's past, they deny nothing until they reload. A removed relay that still runs knows the past, and does not count.
At first any mesh did so, and one whose edit was taken back never caught up while the new relays ran on. Now only a mesh that they could overlook does.

**The third fix,** for new relays that cannot reach the old, or have been down for two minutes. I had thought that each side then sees just what it would in a mesh where it is right, so that only refusing matches in a new mesh
until every site has run would cure it. But one thing does cross the partition: the id that is asked about. A founder that has yet to learn the past, and has never heard from some relay, makes three bytes of the id a hash of the rest.
The hash says whether the silent relays are of one site or of several. A mesh of one site denies neither kind, and a larger one does not deny the second. Nothing stored or sent changes its form.

**Cost.** A new mesh takes no match while relays of two sites have never run. An old relay that has not reloaded answers `unavailable` for unknown ids, and says that it is catching up.
A sealed id has 24 fewer random bits, which leaves a recorded match 72. One made-up id in 8 to 16 million looks sealed, and is `unavailable` where it would be `no_such_match`. So is a sealed match that such a mesh has lost and forgotten.

**Tests.** `MidChange.RelaysThatStartBeforeAnyOtherHasReloaded...`, `MidChange.ALoneSiteDeniesNoMatch...`, whose checks failed before the second and third fixes, `MidChange.NorDoAFewSites...`, `MidChange.RelaysThatWereRemovedAndStillRun...`
and `MidChange.ANewMeshTakesMatchesThoughOneSiteHasNeverRun`.
