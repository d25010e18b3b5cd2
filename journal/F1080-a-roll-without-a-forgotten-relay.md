# F1080: a seat gave its match up by a roll that lacked a joined relay

**Found by** a review of what is left of [F706](F706-cut-off-joined-relay-counted-as-dead.md), and shown in a story. That was thought to need a drain. With a cut of over five minutes it did not.

**Cause.** A seat went once every relay had answered and all agreed on who the joined relays are. But a relay forgets those when it restarts. If all who knew of one restart while it is cut off, they agree on a roll without it.

**Fix.** In a mesh that has had joined relays, a roll call ends a seat only in a drain. Otherwise the seat stays until the homes forget its match.

**Cost.** The last seat of a match that is truly lost is booked for a day there. It already was if any joined relay vanished in the same minute.

**Test.** `JoinedSeats.F1080...`, whose story lost its match without the fix. The wrong rule `forgotten-is-dead` now undoes this too, since it would otherwise be harmless to its story.
