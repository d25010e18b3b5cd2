# F230: a player whose entry relays all restart at the end lacks the final state

**Found by** the independent check of a record against every promise, in its case with private seats and restarts.

**How it shows.** Every entry relay of a match is restarted within about 60 ms of its last tick. Its players get the result and all verdicts, and close 2.2 s later, one tick short of the final state. The authority was waiting for them.

**Cause,** by reading. A restarted entry relay has no route and asks the homes. Once the result is saved they name no seats, so nothing reaches the authority.

**Fix.** A home keeps a match's last whereabouts for as long after its result came as the authority may linger. It tells them in a field of their own, so that nothing takes them for a sign of life.
A relay that seeks the match for a player gets the route and then the result, and forwards as before.

**Not chosen.** The authority goes on sending the end down the player's last path, so a restarted entry relay could learn the way from those datagrams. That is one line, but does nothing for a player who comes back by another relay.

**If the homes have restarted too,** they know no seats. The client still names its authority in each `Where`, and once the match is saved an entry relay now forwards there, as other relays always have.
It also waits 2 s for that authority before it calls the last events gone, so a player who comes back to an entry relay long after the end closes 2 s later. Waiting at every relay failed
`Closing.ComesByAWayBackIfNoSeatIsEverHeardAgain`, and is needless, since other clients have links to the seats. `Entries.BringItThoughTheHomesRestartToo` was expected to fail before.

**Test.** `Entries.BringTheFinalStateThoughAllRestartAsTheMatchEnds`.
