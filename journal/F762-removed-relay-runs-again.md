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

## Going back takes a majority

What was left above rested on a wrong guess: that a removed relay has nothing but datagrams to go by. It has its disk. Two sites are removed by two edits, with a comparison of all relays in between, so the later of them has run a file without the earlier.

`layout` now keeps the ids that a relay has dropped (`control/custody/departures.h`). Under a file that lists one again, the relay saves, denies, votes and admits nothing until most sites of its last roster run that file, each in no doubt or going back from the same roster.
Of the relays in that roster, those that are still present run another file, and those that left later go back from another roster. So only the earliest removed site is free of doubt, and one site saves nothing.

| Also weighed | Why not |
|---|---|
| Refuse such a file outright | Putting the last file back is the documented way out of several refusals. |
| No doubt at a reload, if most of the last roster was in touch a moment ago | It and the removed relay would save results by a file that the rest never take. If it then died, the guard would let it go. |
| Count a drop only once another relay has been heard with the new file | That fact would have to be durable before the other relay could finish comparing, which is F1224 again. |
| Report such a relay as not ready | A rolling restart that waits for readiness would stop at the first relay, and never reach the majority. It logs `going_back`. |

**Cost.** While an edit is taken back, the relays that have the old file again save nothing until most sites do. A mesh of two sites that replaced one of them cannot take that back under the same id. Beacons grow only during the doubt.

**Left, and impossible.** Two sites that were given up in one step by deleting `layout`, or whose disks went back to before the first removal, have the disks and datagrams of a partition, in which they must save. So have sites that were removed before this record was kept.
The first removed site can still admit joined relays, whose results it cannot save.

**Tests.** `F762SaveNoneThoughTheyReachNoPresentRelay` was expected to fail until now. `F762SaveNoneHoweverManyWereReplacedInTurn` and `AnEditThatIsTakenBack.*` are new.
