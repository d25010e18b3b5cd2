# F762: a removed relay admitted joined ones, and saved results

**Found** by a tester: `removed-relays-keep-results` and `removed-relay-misleads-joiner`.

**Cause.** The mesh drops a removed relay's datagrams unread, so that relay took the others for dead and went on by its old file.

**Fix.** A listed relay asks silent ones whether they list it (`Removal`). A no counts if every roster had it before, or if no other listed relay answers it: a relay that is being added hears the same no from older files.
It then admits nobody, founds no match, keeps no result, denies nothing, and tells its joined relays to follow another. That ends when the relay which said no answers a probe.

**Tried.** At first a no counted while custody was settled. But two removed relays hand each other former rosters and unsettle each other, so the fact is now kept for the run.

A no at first stood for good. A tester ran one relay for 3 s with an older file and stopped it, and every newer relay stayed unready. It now lapses unless it is repeated within 5 s. `AnOlderFile.KeepsNoNewer...` failed without that.

The same tester had two relays that knew of their removal answer 200 for matches that ended afterwards (`removed-relays-still-save`). Each seat had put a copy on its own disk, and two copies were enough by the old file. Repair could make the second too.
A removed relay now takes no seat's copy, and none by repair. `F762SaveNoneBy...` failed without either.

At first it refused to *give* copies. That was F925, which a tester found with `older-file-stops-repair-and-drains`: one relay's older file then stopped all repair from a present relay, and its drain. `AnOlderFile.F925...` failed with that rule.

**After a hang.** Two that woke together saved results in the 0.6 s before they learned (`woken-removed-relays-save`). On the mock mesh they also denied a saved result, founded matches and bound a key.
A relay whose control plane has not run for a second now doubts its listing as after a start, before it reads anything. The doubt ends once every listed relay has answered a new probe, or has been asked for 0.65 s.
A relay in doubt also denies nothing, notes no birth and gives no vote on a key. `F762SaveDenyAndFoundNothing...` failed in all three ways without the doubt.
The price is one round trip after a hang, or 0.65 s if a relay is down or the mesh has over nine.

**Left.** Removed relays that reach no present one cannot tell removal from a partition: the same datagrams reach them in both, and in a partition they must save. Nor is a hang seen if the monotonic clock stood still too. One with an empty disk finds out only a second after its start.

**Cost.** Up to 12 small datagrams a second while a listed relay is silent. A relay that one other's file lacks by mistake is no home until that is mended. A relay that has restarted admits nobody and keeps no result until it has tried every peer, which takes 0.65 s if one is down. Without that wait, two removed relays saved a result in their first 250 ms.

**Tests.** Both `RemovedRelays.F762...` failed without the fix. `MidChange.SoDoesOneWhoseOtherFellowWasCutOffAfterItHadReloaded` needs a removed relay to save results, so it now keeps the news from that relay. Its assertions are unchanged.
