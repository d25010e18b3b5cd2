# F105: relays that started before any other had reloaded created matches that those denied (partly fixed)

**Found by** reading the guard, as a lead, and shown on the mock mesh.

**How it showed.** Three new relays were started with the new file, and no old relay had it yet. They created matches among themselves, and the old ones answered `no_such_match`.

**Cause.** Old relays ignore strangers, so they seemed down. The new ones knew of no former roster, and drew ids whose homes were their own.

**Fix.** A relay that has yet to learn the mesh's past founds no match until it has heard from all but one site, or all but 5% of the relays.

**Still wrong.** If the old mesh is that one site, or that 5%. To the new relays it is exactly a new mesh in which some have not started. Refusing there too would leave a new mesh
of a thousand useless for one bad machine, which the guard would not let go either. Having old relays notice strangers proves nothing beyond a partition, or once the strangers stop.

**Cost.** A new mesh takes no match while relays of two sites have never run.

**Tests.** `MidChange.RelaysThatStartBeforeAnyOtherHasReloaded...`, whose last check is expected to fail, and `MidChange.ANewMeshTakesMatchesThoughOneSiteHasNeverRun`.
