# F1232: a client's searches could close its own link to a restarted joined relay

**Found by** following a tester's guess about its seed 4007, a part of F1211. There a joined relay that had restarted ignored one player's direct datagrams, and four timely inputs lost their ticks.

**Cause.** Such a relay has a new id, and the ticket still has the old one. Each search for the match made further links to that address under the old id, and then dropped them unannounced.
A relay keeps four of a player's links, so it could close one that was in use.

No seed changes an id. So a trial build gave every relay another id in searches, and had the auditor count closed links. In seed 486 a paused relay woke to over twenty Hellos from a player with two interfaces, and then refused three timely inputs.
That seed passed with the true ids, and 2,000 passed with the fix. This does not prove that seed 4007 had the same cause, so F1211 stays. It was not shown on real relays.

**Fix.** A search or a survey makes no path to an address that a seat already has. One that exists is kept, since it may be the only open one. Clients of 0.6 and earlier still make them.

**Test.** `Failover.F1232...` counts the links, and failed without the fix.

**Cost.** None is known.
