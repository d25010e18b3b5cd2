# F78: `mesh check` counted a site of entry relays among the three

**Found by** the independent test of the operator's tools, by reading the commands.

**How it showed.** Two sites with seats and one with only an entry relay gave "no problem found", though no match could outlive a site.

**Cause.** The check counted all sites. The check for a near standby made the same mistake with relays.

**Fix.** Both count only relays that can hold seats, and an entry relay needs no standby of its own. Nothing else was tried, and it costs nothing.

**Tests.** `Oversights.ASiteOfEntryRelaysIsNotOneOfTheThreeThatAMatchNeeds`, `Oversights.AnEntryRelayIsNoStandbyAndNeedsNone`.
