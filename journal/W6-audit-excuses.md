# W6: the audit's excuses

**Found by** a reading of the checks against the promises. [K12](K12-result-without-verdicts.md), [K30](K30-drain-ended-diverging-match.md) and [K6](K6-dead-authority-awaited.md) took some excuses with them.

**Removed.**

- `heirless-match-ends` gave a client 2 s more to hear of the end, for a delay that is gone. A player on a clean link must now be told in time. `Heirless.APlayerWhoWaitsIsToldOfTheEndWithinTheFourSeconds` failed on the old judge.
- Cuts and starvation were recorded as faults that lose datagrams, so the window was not judged near them. A cut loses none that counts as sent, and what a starved relay's socket drops is seen as an overflow.
  This change is in what the live run records, and has no unit test. On AF_XDP starvation is still excused, since nothing outside sees a ring fill.

What is still excused for a possible drop is now counted, by whether it kept its tick.

**Kept, because their bugs are open.** A diverging game may wait 3 s for its only right seat (K6), and a thread that is stopped as it sends may deliver one frame late (K14).

**Removed later.** Each has a test in `tests/audit/excuses_test.cpp` but the last, which is in what the live run records.

| It excused | Now |
|---|---|
| Another key for a repeated order, across the swap of the secret | Nothing, since [K15](K15-forgotten-orders.md) is fixed. Such repeats are counted |
| The window at every relay, near an overflow at any | Only at the relay whose socket overflowed |
| The window at a relay that was killed or drained, for the whole episode | Only what may have been sent while it was away, in the 1.5 s before it first led that epoch |
| The window under the overload of `--step-us` | Nothing on sockets, where a drop is seen as an overflow |

What a relay's own socket drops is still excused. That is [K13](K13-window-under-overload.md).
The first run with these changes found [F149](F149-result-waited-for-a-seat-that-left.md), by a check that had not changed.

**One excuse was added.** Two of three runs failed `seats-on-distinct-sites` for a creation with one seat. Both games had broken before the answer, and since [F47](F47-match-over-before-its-birth.md) such a match is given out with the seats that it has.
The check was out of date, and failed by chance. It now allows that case alone.

That still let one seat pass for a game that had broken, but whose result was not yet saved, and so hung on one relay. The audit now asks for the result as soon as it has such an answer, and `not_finished` voids the excuse.
A result that is saved between the two answers passes.

**What is left** cannot be convicted while K6, K13 and K14 are open, or a run would fail by chance. Each has a planted record that is expected to pass unseen: `Heirless.SuchAWaitMissesTheSecondAllTheSame`,
`Excuses.AnInputThatReachedItsRelaysMachineInTime...` and `Excuses.AStarvedAuthorityOwesItsLease`.
