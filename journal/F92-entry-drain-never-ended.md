# F92: a busy entry relay's drain never ended

**Found by** the independent test of the fixes to players and routes, by reading [F21](F21-ways-in-that-go-away.md)'s, which caused it. With a match ending every second, or on two entry sites with one
beginning every half second, the relay was still draining after 25 s, and its status named nothing.

**Cause.** The drain needs one moment at which no link counts. My stories had one match, and I had not thought of a stream of them.

| Link | Why it counted | Now |
|---|---|---|
| Of a client that had closed | Its authority had gone, and could not renew the word that it had another way | That word lapses only if the client is heard after its time |
| Of a new client | The other entry relay reported its link only at the second keepalive | It reports as soon as it knows the authority. A link that opens during the drain starts with 2 s of grace |

The status now says how many players the drain waits for.

**Test.** `AnEntryRelay.DrainsThoughMatchesKeepBeginningAndEnding`, which failed before the fix.
