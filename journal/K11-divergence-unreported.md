# K11: a match that diverged is saved with `"diverged": false`

**Still open.** A fix was built and not merged.

**Found by** the audit, once. The independent test of known issues repeated it with standbys on checkpoints, and that of games found that on an idle mesh
every divergence in the last half second is missed.

**Cause.** `false` means only that nobody has complained. A standby on checkpoints compares nothing, a hot one compares every 16 records, and the result is fixed
in the record that seals the final tick.

**The fix that was tried.** Each seat knows the stretch of ticks that it has replayed itself. It tells the authority when the seats change, when it goes over to checkpoints, and at the end.
The authority joins the stretches and logs how far they reach, so a successor goes on from there. Once a match is ending, every standby replays at once,
and the result waits up to 1 s for those that are not silent. Their answers carry a hash of the outcome. If the stretches do not reach the final tick, and no seat disagreed, the API says `null`.
Both of the bug's scripts then held, and 300 seeds passed.

**What went wrong on the way.**

- Holding back only `Concluded` broke two stories: players got the final tick's confirmation without its `final` flag, which came with the result. The gate must hold that confirmation too.
- Standbys that reported every 64 records failed three stories of full links. They should report only when the word could otherwise be lost.
- One more byte in every snapshot tipped two stories of overload over their limits (1,023 ms for 1,000, and 55 inputs for 57). The new flag can share a byte with `diverged`.
- `Drain.WaitsForAGroupThatIsApartForMinutes` found the result on one site. That was the story: concluding owes no result after 25 s apart, and stopped between the two writes. It passed once it waited for them.
- A story of a late divergence got `false` with the fix in, because concluding a story heals its faults before the match ends.

**Why it was not merged.** `Links.FramesDoNotFallAgain...` missed on three seeds of 13 with it. And it changes how every match ends, but the audit and the other tests of real relays had not run with it, nor
been taught that `diverged` can be `null`.

**Test.** `Divergence.InTheLastTicksIsMarkedInTheResult`, which is expected to fail.
