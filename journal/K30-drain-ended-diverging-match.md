# K30: a drain ended the match of a diverging game

**Known** since drains were given a limit for such games, and shown by the independent test of known issues: a match that played without a gap ended as `nondeterministic` 12 s after SIGTERM.

**Cause.** An heir had to agree with the log for a second. No standby of a game that keeps diverging does, since every snapshot is followed by ticks that it must replay. After 10 s the drain gave up.

**Fix.** A draining authority whose match has diverged stands still (`shard/authority/standstill.cpp`): it judges inputs, but moves neither head nor seal. Once the state at the seal is committed it sends that to its standbys,
and hands off to the first that has it. The heir has no sealed tick to replay. A match that diverged only once goes the same way, as its standby could still go wrong in the last batch.

**Considered, and not built.** Waiting for the match's end is safe, but could hold an upgrade for a day. Stopping only the seal would keep frames coming, but the heir would then step
ticks again that are older than the window, and come to other states.

**Cost.** Play stops for a few round trips and the snapshot's journey. If that takes over 3 s, play goes on and the drain waits, with rests that double between tries.

**Tests.** `Survival.ADivergingGamePlaysOnWhileItsAuthorityDrains`, which was expected to fail until now, and two more in `tests/stories/divergence_test.cpp`. In the bug's script the drain takes 0.5 s.

**Changed checks.** `Unfit.ADrainDoesNotPassAMatchThatKeepsDivergingBackAndForth` expected the match to end. It now expects one handoff, and the match to live. The audit allowed a drain to end
such a match after 10 s, and now never does.
