# F864: with only joined entry relays, a ticket named relays that hold seats

**Found by** a tester, with `joined-entries-ticket-names-authority`. The client then also bypassed its entry relays.

**Cause.** Every ticket named two listed relays, since joined ones may not outlast the match. If no listed relay was an entry relay, `ways_back` took any public one.

| Option | Verdict |
|---|---|
| Admit a joined entry relay only if one is listed | Such meshes would lose their entry relays at the upgrade. |
| **Name no listed relay** | Built. An address cannot be taken back, and a ticket can be reissued. |

**Cost.** In such a mesh, a player whose entry relays have all gone needs a reissued ticket. Listing one entry relay avoids that.

**Tests.** `EntriesTest.JoinedEntryRelaysAloneHideTheSeats` failed before the fix. `Joining.ATicketOutlastsItsEntryRelay` passed only by this bug, and now plays the reissue.
