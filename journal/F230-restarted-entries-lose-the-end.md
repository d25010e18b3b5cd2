# F230: a player whose entry relays all restart at the end lacks the final state (open)

**Found by** the independent check of a record against every promise, in its case with private seats and restarts.

**How it shows.** Every entry relay of a match is restarted within about 60 ms of its last tick. Its players get the result and all verdicts, and close 2.2 s later, one tick short of the final state. The authority was waiting for them.

**Cause,** by reading. A restarted entry relay has no route and asks the homes. Once the result is saved they name no seats, so nothing reaches the authority.

**No fix was tried.** The homes would have to remember a saved match's seats for as long as they linger.

**No test** was written.
