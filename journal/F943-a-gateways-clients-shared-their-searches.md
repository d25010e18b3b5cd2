# F943: one client of a gateway could use up the others' searches

**Found by** a tester, by reading. It was not run on real relays.

**Cause.** A Hello does not say which ticket it is from, so a relay with no seat searches for any but the first. Searches are shared out by address, and all of a gateway's clients have its address.
Forged Hellos through a gateway thus kept its players with reissued or filled tickets out of entry relays.

**Fix.** A relay gives each port of a gateway its own share. One client could then take many shares, so the gateway, which sees its real address, marks its Hellos past five a second. A marked Hello gets only the budget for senders beyond their share.

| Option | Why not |
|---|---|
| The ticket's number in the Hello | Released clients do not send it. |
| The gateway drops the excess | Behind a proxy all clients have one address, so one could shut out even first tickets. |

**Cost.** A pass over the listed relays before each search.

**Not covered.** Behind such a proxy nothing tells clients apart, and they share a budget as before.

**Tests.** In `ForgedHellos.F943*` none of 20 players was welcomed with one share for the address. `GatewayTest.F943*` checks the mark.
