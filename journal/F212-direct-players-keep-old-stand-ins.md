# F212: direct players of private seats never learnt of another entry relay

**Found by** an independent test of the clients, with the script `stand-ins`, which tried F193's fix.

**How it showed.** After their seats had moved to private relays, direct players kept the entry relays that they were given at the last change of seats.
If only one was up then, its death ended their match as `abandoned`, though another had long been back. So did a change of the entry relays' addresses, and the drain of the last that they knew never ended.

**Cause.** A client takes only a Route with a newer revision, and the revision followed the seats. The stand-ins were picked afresh for every Route, and ignored.
The authority already renewed the revision after a change of address, but only on its own links, and a private relay has none.

**Fix.** An entry relay remembers the stand-ins that it first gave under a revision. While it would now give others, it passes each Where on to the authority, which answers with a renewed revision.
This needs nothing new of a client, so those of 0.4 gain too.

**Weighed.** Renewing all the time in a private mesh would have had every client ask on all its links twice as often. Letting a direct client turn into one with entry relays would have helped only new clients.

**A trap.** An entry relay ignored Routes of a lower revision, and standbys know nothing of a renewal. With its trunk to the authority cut, it would have found its go-between half a second later.
A standby's Route that names the same seats now confirms the renewed one.

**Test.** `PrivateSeats.TellTheirDirectPlayersOfAnEntryRelayThatCameLater` fails without the fix.
