# F262: only one authority remembered the seat that it had dropped unheard

**The loss.** In a mesh of four relays, one seat is cut off and replaced. The authority then drains with no relay to spare, so it is let go, and two seats are left. Its successor dies.
The relay that was cut off comes back with the log, but has no vote, and the match is lost though only one of its seats is dead.

**Cause.** A seat that was dropped for its silence already got the place of a later leaver. But its id was in the memory of the authority that dropped it, so a takeover or a handoff forgot it. An authority's own drain always is one.

**Fix.** The id is part of the seating, which the log and every snapshot carry. It is kept until its relay has a seat again, or another seat is dropped unheard. `Membership::unheard_` is gone.

| Option | |
|---|---|
| Pass the id in the handoff | Dropped on paper. It does nothing for a takeover. |
| Hold the drain until the relay is back | Dropped on paper. A dead relay would hold up every drain. |
| **In the seating** | One byte in each seating that has no such seat. Recordings hold no seatings, so no stored data changes. |

**Why it is safe.** The seat returns by an ordinary joint change. It may be dead, so it must not count towards the majority that lets another seat go until it has answered.
The model's case `recall` holds in 72,629 states, and `recalled-is-trusted`, which counts it at once, leaves no quorum.

**What the byte did.** It changes every seeded story. `Links.ALimitGoesSoonAfterItsCause...` then failed, as it did on 6 of 20 other seeds, and on other bases the two `Links.FramesDoNotFallAgain...`.
No seed was changed. The first was a probe that ended on a datagram that was only overtaken, which is mended, and one of the others showed [F269](F269-an-old-pulse-hid-the-new-term.md).

**Test.** `ANeededSeat.ThatWasDroppedUnheard...`.

## F351: that seat had been dismissed

Seed 91106885 with `--entries` lost a match to a drain and a crash. The seat that got the leaver's place had been sent a dismissal when it was dropped, and had obeyed. A relay that is cut off only on the way out did so every time.
At first, a member ignored a dismissal while it heard its authority's shard and was not heard by it. It goes when its doubts are turned away, as one that was cut off both ways always has.
`ANeededSeat.ThatWasDroppedUnheardGetsThatPlace...` lost its match before.

In that seed, though, the relay's clock had stood still. So the dismissal seemed fresh, and the authority's support had not run out.
The pulses that lie in its socket ahead of the dismissal say that their sender is deaf to it, which needs no clock, and it now believes them.

Each row below is 120 runs of four relays. One of the three seats is suspended for 14 s, in some with a handoff or takeover, and then come a drain and a crash.

| Option | Matches lost | |
|---|---|---|
| Believe the authority that it backs | 4 | An heir that wakes to a bequest tries to take over, and then backs nobody |
| **And the seat that sent the dismissal** | 0 | At first only if it did not seem silent. But in the seed it did, by a judgement from before the clock stopped |
| Send such a seat no dismissal | 0 of the 48 that were read, which include those 4 | Simpler and surer, but `Collapse.NorWhereTheExcessIsDropped` then fails by [its probes' drops](false-refusals.md#probes-of-an-allowance-that-drops) |

A seat whose clock stood still would still have obeyed if the dismissal reached it and none of those pulses did. So once F321 was mended, **the last option replaced both rules**.
Such a seat is dismissed only in answer to its own doubts, and then its relay can be asked for a new one.

The model now lets the dismissal of a removed seat arrive at any later time. `recall` holds in 150,686 states, and `dismiss-the-unheard` finds the empty place.
At first `recall` failed, because the model counted a seat as having answered by a record from before its recall. The code asks that it be caught up, so the model now asks for a record that seats it.
