# F1233: a client linked to a joined entry relay again after each of its restarts

**Found by** a tester of [F1232](F1232-searches-closed-a-link-in-use.md), with `entry-restarts-pile-up-links`. Four players made 231 new links in 20 calm seconds, and 9 to 31 inputs were too late in later pauses. With listed entry relays there were none of either.

**Cause.** A joined relay has a new id at each start, and the client added each offered id as another entry. The old ones never died, since their address still answered. A relay keeps four of a player's links, so they closed each other for the rest of the match.

**Fix.** An entry relay is known by its address. The script then counted no new links in its calm time. Clients of 0.6 and earlier are unchanged.

**Not chosen.** Replacing the old id, which would drop a link that works.

**Cost.** The client's figures name that relay by its first id.

**Test.** `Failover.F1233*` failed without the fix.
