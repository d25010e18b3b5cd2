# F824: one crash while three seats became two lost the match

**Found by** a tester of [F821](F821-two-of-three-outlived-nothing.md)'s fix, with `crash-amid-shrink-loses-match`. Three relays were 80 ms apart, and one drained. A crash of either other 1.5 s later lost 14 to 20 of 20 matches.

**Cause.** Let A lead, B stay and C leave. The joint seating needs both A and B, but a pair's ways out applied only once its own seating was committed, two round trips later.

**Fix.** Each way out now asks for just what makes it safe.

| Who dies | What happens | Why that is safe |
|---|---|---|
| A crashes | The bequest is written with the joint seating. B keeps it, and needs no vote once its own log has A as its partner. If that seating missed B, it stands as usual, and C's vote either elects it or brings the seating. | All that was committed after that seating needed B. |
| B, in the joint step | Once C has acknowledged the joint seating, A logs the three seats again, and plays on with C. | Any election now needs A, or finds that seating in C's log. |
| B, after it | A goes on alone as any pair's authority does. C is dismissed though the pair is not committed, or it would never restart to be the third. | Both of the last two seatings need A. |

The bequest now names the dead seat, and no longer one epoch, since B may use it after elections have failed. B must not mistake an earlier pair of the same two seats for this one, so three become two only when B has acknowledged the three.

**Tried.** At first A went on alone in the joint step too. With B dead for good, A waited for a third relay, and C for B. Dropping a seat in one step would only have halved the gap.

**Left.** If B dies and C is also out of reach for 3 s, A resigns without that acknowledgement, and the match is lost. A's silent death loses it from the joint seating on, as it does any pair.

**Tests.** `ASurvivableDeath.F824...` and `APairOfSeats.F824...` failed without the fix. The model's `shrinking-pair` and `pair-again` hold. `needed-at-once` and `shrink-on-trust` show that the two acknowledgements are needed.
