# K11: a match that diverged was saved with `"diverged": false`

**Found by** the audit, once. The independent test of known issues repeated it with standbys on checkpoints, and that of games found that on an idle mesh
every divergence in the last half second was missed.

**Cause.** `false` meant only that nobody had complained. A standby on checkpoints compared nothing, a hot one compared every 16 records, and the result was fixed
in the record that sealed the final tick.

**Fix.** Each seat knows the stretch of ticks that it has replayed itself. It tells the authority when the seats change, when it goes over to checkpoints, and at the end.
The authority joins the stretches and logs how far they reach, so a successor goes on from there. Once a match is ending, every standby replays at once,
and the result waits up to 1 s for those that are not silent. Their answers carry a hash of the outcome, which is compared with the very text that is saved.
A difference sets `diverged`. A new key, `checked`, is true only if the stretches reach the final tick and the outcomes agreed.

**Why a new key.** The first version made `diverged` null where nothing was proved. But 0.4.0's OpenAPI description gives it as a required boolean, so a backend that was generated from that
would fail to read every result of a lone relay or a broken game, and a lenient one would read null as false and learn nothing. The API does allow new keys.
The stored mark is the positive one, so that results of 0.4 read as unchecked.

**What is left.** A game that differs only in ticks which both standbys skipped is saved with both keys false. To rule that out one standby would always have to replay,
and the time that this takes is the reserve with which a relay outlasts its neighbour's death.

**Cost.** A result comes about two round trips later, and at worst 1 s. Each standby calls `result` once. A checked result has five more bytes.

**What went wrong on the way.**

- Holding back only `Concluded` broke two stories: players got the final tick's confirmation without its `final` flag, which came with the result. The gate must hold that confirmation too.
- Standbys that reported every 64 records failed three stories of full links. They now report only when the word could otherwise be lost.
- One more byte in every snapshot tipped two stories of overload over their limits (1,023 ms for 1,000, and 55 inputs for 57). The new flag shares a byte with `diverged`.
- A story of a late divergence got `false` with the fix in, because concluding a story heals its faults before the match ends.
- A second reading of the first version found four holes, none of which a test had shown. A `result` that crashed on every seat counted as a divergence. The final tick could be cleared with no outcome compared.
  A successor whose first record sealed the final tick confirmed it too soon. And one that found its own state wrong did not mark the match.
- The few more datagrams at a change of seats move the stories of links that hold only on their own seeds (W8).

**Tests.** `Divergence.InTheLastTicksIsMarkedInTheResult`, which was expected to fail until now, and `Verifying.*`. The audit has `divergence-mark-is-true`. Both of the bug's scripts hold.

**Changed check.** `Drain.WaitsForAGroupThatIsApartForMinutes` counted the result's copies after concluding, which owes no result after 25 s apart and so stopped between the two writes.
It now ends the match itself, and allows 5 s for two sites to store it.
