# F235: admission counted no memory

**How it showed.** Three relays of 1 GiB admitted 98 matches of a light game with a 4 MiB state. A match's seats fill together, so all three
passed their limit at once, and every match was lost. `mesh check` had found nothing eight matches earlier.

## What to book

| Choice | Why not, or why |
|---|---|
| What the process uses now | A match cannot be sent away, and its memory grows later: an authority holds up to three windows of states while its commits stall, and a standby becomes an authority without being asked. Both happen to all matches at once. |
| A standby's own cost, and a reserve for the loss of one site, as for cores | A second fault then costs time where cores are short, but every match where memory is. |
| Every seat at the most that an authority can hold (`seat_bytes`) | Chosen. No run of faults can pass it. A reserve is kept only for the new standbys that a site's loss needs. |

The price is density for large states that do not mark their writes. The relays above now admit 11 matches, which use about a tenth of their books while all is well.
A game that marks its writes is booked at 512 KiB a tick at most, in place of a whole state.

What is really used counts too, with that of the games' processes, so a leak closes a relay to new matches. Beacons can be stale, so the shard itself refuses a seat past its part.

Cores, memory, bytes and datagrams are now one value, `Resources`. Relays still tell each other of their room in cores: those of the matches for which the scarcest of the four is enough.

## A test that it upset

Four more bytes in a beacon turned `Links.FramesDoNotFallAgainInTenOtherRuns` red, on 2 seeds of 30. After an outage a match's frames are four times their usual size, and their average aged by frames. A match
that was thinned to 10 a second so seemed dear for most of a second, left the link's limit unused, and an unused limit does not grow. Ageing always by ticks left 1 seed of 30, but let an egress budget be passed by 3.5%.
So it ages by ticks only while it is far too high.

**Tests.** `MemoryLimit.*`, where a simulated machine dies by its own count of states, and `UsableMemory.*`.
