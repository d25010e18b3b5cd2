# F861: a restarted relay gave tickets before it knew the joined relays

**Found by** a tester, with `restarted-relay-names-private-seats` and `restarted-relay-reveals-seats`. For a quarter of a second after `/readyz` said 200, tickets named private relays, and `"entries": "nearest"` got 400.

**Cause.** A listed relay was ready once it had tried the listed ones. The API served even before that, by a copy of the mesh that lagged further, and settled on a direct ticket when it read the request.

**Fix.** A view is partial until another relay's pages of the directory add up. Meanwhile the relay is not ready, and calls that give tickets get `503`.
Those calls read the view's mesh. A ticket leads through entry relays if the mesh has a private relay when the ticket is made.

Nobody answers a poll while no relay is joined, so the wait ends after 2 s. A relay that is cut off for longer than that from its start can still lack the joined relays for a moment after it returns.

**Cost.** A restart is ready up to 0.5 s later in a mesh with joined relays, and 2 s later if the last left within 25 hours.

**Tests.** `JoinedRelays.AreAllKnownToARestartedListedRelayOnceItIsReady`, `EntriesTest.NoRequestIsJudgedBefore...` and `EntriesTest.APrivateRelayThatJoinsAmidARequestIsNotNamed`.
Each was seen to fail without the fix.
