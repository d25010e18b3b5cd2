# F706: a joined relay that was only cut off counted as dead

**Found by** two testers, with `seat-gives-up-on-cut-off-joined-relay` and `long-cut-drops-live-seats`.

**How it showed.** One seat was on a joined relay that was cut off, and a second had died. The third left in a drain after 68 s, or by itself after five minutes. The match was lost with one relay dead, or with none if two were cut off.

**Cause.** A roll call counted a silent joined relay as alive for only a minute. That was [a decision](joined-relays.md#what-forgetting-may-decide): among a thousand spot machines some have always just vanished, so "every relay has answered" never comes true.
It treated the two relays that matter like the thousand that do not. The simulator excused any loss after five minutes apart, and a story demanded the early exit.

## The first fix, since replaced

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
Seatings on the homes' disks would narrow it, at a write for each change of seats, but disks may come back empty.

**Tests.** `JoinedSeats.F706...`, `LongFaults.SeatsThatAreApartForMinutesGoOn` and `AFellow.*`. The wrong rule `forgotten-is-dead` undoes the fix, and the stories then fail.
`ThatVanishHoldUpADrainOnlyUntilTheyAreForgotten` asked for the bug. It now asks the same of relays that hold no seat of the match.

## What the last case would take

Without a drain it is [fixed](F1080-a-roll-without-a-forgotten-relay.md). A draining seat cannot tell it from a plain crash of the two other seats: in both, they fall silent and come back with nothing, and no relay in reach knows of a newcomer.
So either every such drain waits for a day, or some disk must know. The homes' notes of unfinished matches could name the joined seats, and the seat could wait for their word before it goes. That would leave only lost disks. It is not built.

## The cure: a drain goes by the same proof as everything else

A drain no longer makes do with less. In a mesh that has had joined relays a roll call proves nothing, so a seat stays until its match is saved, plays on without it, or is forgotten by the homes.
Each answer to a roll call says whether its sender's mesh has had any, since the caller may have been cut off while the first one came.

**Deleted:** the roll call's fellows and their four proofs of death, `order::LastSeen`, `MeshView::ended`, the digest of joined relays, and the simulator's restarts of joined relays. Such a mesh is also no longer asked as a whole.

| To spare the wait | Why not |
|---|---|
| Seat no joined relay until each seat that stays has heard of it | The joint seating always needs a seat that the sleeper knows, so only the last step would have to wait. But a pair takes its third in one step, just when its partner is silent. And a match could no longer replace a dead seat while another is cut off. |
| The homes' disks name the joined seats | A seating commits without the homes, and a disk can come back empty. |
| Keep the seat on the disk across the restart | An old disk would vote twice. |
| Trust the first minute, if no listed relay has restarted | The lost seats' restarts are the usual case, and joined relays can play on among themselves. |

So the last word is the operator's, who can know that a machine is dead: `tidewater drain --give-up-seats`. It drops only seats whose match has been silent for 17 s, or for five minutes if they hold an unsaved result. Unlike SIGINT, it lets the drain hand its disk over.
A drain that waits so logs `drain_waits`, and its status and `drain --wait` give the command.

**Cost.** In such a mesh, each relay with the last seat of a lost match needs that word to drain within a day. Before, it needed none unless a joined seat of that match had vanished for good.

**Checks that changed.** The simulator gives the word for the seats of a match that has truly lost its majority in a mesh with joined relays, and then allows 20 s. Every other drain must end by itself as before. Two stories that demanded the early exit now demand the wait, and then give the word.
The model's roll call already saw every seat, which is now all that the code relies on. `forgotten-is-dead` now plants a roll call that trusts the relays that it knows.

**Test.** `JoinedSeats.F706HoldUpADrainThoughNoHome...` failed before, and now also saves its match.
