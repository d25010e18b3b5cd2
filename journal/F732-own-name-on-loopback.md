# F732: joined relays flapped where a listed relay's own name resolved to 127.0.1.1

**Found by** a tester, with `outside/own-name-misleads-joined-relays`: 213 `peer_down` in 20 s.

**Cause.** A listed relay tells the addresses that it resolved, its own too. The joined relay lost it, turned to another, and lost that one.

**Fix.** The listed relay knows no better address, but the joined one does. It reads a trunk address on loopback as the one at which it asked, unless that is on loopback too. This costs nothing.

**What is left.** That listed relay's own tickets still have the address that it resolved, which the manual requires to be one that players can reach.

**Test.** `AnOwnAddress.OnLoopbackIsNotPassedToJoinedRelays` failed before the fix.
