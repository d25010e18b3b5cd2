# F864 (open): with only joined entry relays, a ticket names relays that hold seats

**Found by** a tester, with `joined-entries-ticket-names-authority`. The client then also bypasses its entry relays.

**Cause.** Every ticket names two listed relays, since joined ones may not outlast the match. If no listed relay is an entry relay, `ways_back` takes any public one.

No fix has been built. Two were weighed on paper, and each breaks something that 0.6.0 promised:

| Option | What it breaks |
|---|---|
| Name no listed relay | A player cannot rejoin once its entry relays have been replaced. |
| Admit a joined entry relay only if one is listed | Such meshes lose their entry relays at the upgrade, until the operator lists one. |

Listing one entry relay avoids it.

**Test.** `EntriesTest.JoinedEntryRelaysAloneHideTheSeats`, marked as a known bug.
