# F300: a stop left joined relays no homes

## The problem

The manual says to stop a mesh all at once. Three listed relays and six joined ones got SIGTERM together, with 12 matches on the joined ones. The listed relays held no
seat, and exited with status 0 in 0.2 s. The matches finished with nowhere to save, so the joined relays never exited. Once those were killed, all 12 results were gone.
The same nine relays, all listed, saved all 12: there a seat has a disk of its own.

## Options

| Option | Verdict |
|---|---|
| Tell operators to stop joined relays first | Removing a whole deployment stops everything at once. |
| A listed relay waits only for joined ones that drain | It leaves 0.2 s after its signal, often before they have had theirs. |
| The last two listed relays wait | With over five sites they need not be a match's homes, and a relay that drains is no stand-in. |
| Any listed relay waits while a slot would lack two homes | A lone listed relay could never restart, nor one of three while another is dead: joined relays keep taking matches. |
| **The same, but only if a home is missing for a drain, or a joined relay with seats drains** | Built. |

A home counts only if it has answered since it could have heard of our drain, and leaves after us. Otherwise homes that drain together would count on each other.
The wait comes before the hand-over, after which a relay takes no result.

## Results

| Stop | Before | After |
|---|---|---|
| All at once | 0 of 12 saved, and six relays hang | 12 saved, and all exit with 0 as the matches end |
| The listed relays one by one, then the joined | The same | The same |

## What it costs, and what is left

The second of three listed relays now waits for the first to return, or for joined relays to empty. So does the fourth of a slot's five homes, though stand-ins could have served.
With one or two listed sites the first to drain cannot tell a stop from a restart, and leaves. If it is the only one, and the joined relays get their signal later,
their results wait for its return.

It used to exit with 0 then. Now it gives their signals a second to come, and stays if they do. Otherwise it exits with 1, and names the debt. Staying for good was the other option:
each restart of a mesh's only listed relay would then stop matchmaking for up to 45 minutes, to spare results a wait of seconds.
