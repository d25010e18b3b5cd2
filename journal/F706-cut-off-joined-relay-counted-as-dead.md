# F706: a joined relay that was only cut off counted as dead

**Found by** two testers, with `seat-gives-up-on-cut-off-joined-relay` and `long-cut-drops-live-seats`.

**How it showed.** One seat was on a joined relay that was cut off, and a second had died. The third left in a drain after 68 s, or by itself after five minutes. The match was lost with one relay dead, or with none if two were cut off.

**Cause.** A roll call counted a silent joined relay as alive for only a minute. That was [a decision](joined-relays.md#what-forgetting-may-decide): among a thousand spot machines some have always just vanished, so "every relay has answered" never comes true.
It treated the two relays that matter like the thousand that do not. The simulator excused any loss after five minutes apart, and a story demanded the early exit.

## Fix

- **Outside a drain, a seat goes only on the whole proof.** In a mesh that has had joined relays, that can be had only in the first minute, before any is forgotten. After that the seat stays until the homes forget the match, which takes a day.
- **A drain waits for the seat's *fellows*.** Those are the joined relays that any seating has put beside it: its own, one in an answer, or the last that the homes heard of (`order::LastSeen`). The homes cover a seat that was cut off while the seats changed.
- **A fellow is struck off only on proof.** It answers without that seat, its watcher has announced its death, it has said farewell, or a later relay answers at its trunk address. The last covers a joined relay that systemd restarts.

| Also weighed | Why not |
|---|---|
| Keep a fellow in the mesh while a seating names it | One relay would plan other cells than the rest for a day, and the digests of its roll calls would match nobody's. |
| A longer wait | Any limit is the same bug for a longer cut. |
| Let the drain exit with 1 | The seat is in memory, so the match is lost all the same. |
| Wait for a founder that vanished in mid-birth | At ten creations a second, most spot kills would hold up two drains for a match that nobody has. Tickets wait for the homes' note, so the homes' word decides. |

**Cost.** If most of a match's seats vanish with their machines, the last seat books its memory for a day, and holds up its relay's drain for as long. SIGINT ends that drain. Before, a forgotten relay held up no drain.

**Left.** A drain can still take a needed vote if all of these hold: the seat missed a change of seats, no home that answers has heard of that change, every seat that it knew has died or left, and the joined newcomer is cut off for over a minute.
Closing that needs word from relays that nobody knows of, and so a drain that never ends after any spot kill.
`JoinedSeats.F706HoldUpADrainThoughNoHome...` shows it, and is expected to fail. Seatings on the homes' disks would narrow it, at a write for each change of seats, but disks may come back empty.

**Tests.** `JoinedSeats.F706...`, `LongFaults.SeatsThatAreApartForMinutesGoOn` and `AFellow.*`. The wrong rule `forgotten-is-dead` undoes the fix, and the stories then fail.
`ThatVanishHoldUpADrainOnlyUntilTheyAreForgotten` asked for the bug. It now asks the same of relays that hold no seat of the match.

## What the last case would take

Without a drain it is [fixed](F1080-a-roll-without-a-forgotten-relay.md). A draining seat cannot tell it from a plain crash of the two other seats: in both, they fall silent and come back with nothing, and no relay in reach knows of a newcomer.
So either every such drain waits for a day, or some disk must know. The homes' notes of unfinished matches could name the joined seats, and the seat could wait for their word before it goes. That would leave only lost disks. It is not built.
