# F475: on a full line a latecomer never finished fetching the world

**Found** while [the whole world](whole-world.md) was built.

**Cause.** A trace of the story showed three. Parts followed their frame at once, into a full buffer. The controller took the resulting loss for the line's own, so the line seemed to have room, and more parts went; the match was then handed on twice,
and each time the fetch began again. And a full line's share, a quarter of the frames' bytes, was hardly more than the 64 bytes a tick for which missed ticks are kept.

**Fix.** What a full line is owed goes in place of a frame, and is at least 256 bytes a tick. Nothing goes beyond that while a tenth of the datagrams are lost.

**What failed.** The first change without the last: the parts still flooded the line. With both and 128 bytes a tick the fetch went steadily, but had not ended in the test's 30 s.

**Cost.** Up to half of the frames while a client fetches on a full line. A wide line that loses over a tenth fetches at 15 kB a second at 60 Hz.

**Test.** `WholeWorld.ALineThatViewsFillStillGetsItsStateAndThenEveryFrame`, which was expected to fail before.
