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
A member now ignores a dismissal while it hears its authority's shard and is not heard by it. It goes when its doubts are turned away, as one that was cut off both ways always has.
`ANeededSeat.ThatWasDroppedUnheardGetsThatPlace...` lost its match before.

**Left.** In that seed the relay's clock had stood still, so it took an old dismissal for a fresh one, and it still would. The match then has two dead seats, as it had before F262.
Sending no dismissal mends that too. It was built, but changed the run of `Collapse.NorWhereTheExcessIsDropped`, whose probes then dropped 1.1% where 1% is allowed. That story fails on about one other seed in eight without the change.
