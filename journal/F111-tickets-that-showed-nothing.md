# F111: spectators got tickets for a match that no relay could show them

**Found by** the independent test of the clients, by reading.

**How it showed.** In a private mesh whose entry relays were all outside a match's `sites`, spectators got tickets, saw nothing, and closed as `SAVED`.

**Cause.** A spectator's relay runs the game, so it must be inside `sites`. The API did not look whether any public relay was, and one page of the manual said that spectators are served wherever they are.

**Fix.** The authority's details carry the match's sites, and the request is refused as `409 not_watchable`.

**Not done.** Serving them all the same. A replay at the entry relay would break the limit on sites. Passing each spectator on to a seat would put a crowd's datagrams on the seats, which the design keeps them from.

**Test.** `SpectatorTickets.AreRefusedIfNoPublicRelayMayShowTheMatch`, which fails without the check.
