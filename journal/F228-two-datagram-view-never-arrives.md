# F228: a view of about 2 kB never arrives on a line that buffers less (open)

**Found by** the independent test of the fix for [F219](F219-events-froze-a-thin-line.md), in its part on thin lines. 0.4.0 has it too.

**How it shows.** On a line that buffers 1.6 to 1.9 kB, a view of 2,000 bytes gives no frame and no verdict in the whole match. One of 2,400 bytes plays.

**Cause.** The last piece of every try is dropped. Pieces add up across repeats only for a message of over two full pieces, and a frame is repeated only if its body alone is that large.

**Tried, and failed.** Counting the tail too in `keep_for_repeats`, as the finder suggested. A view of 1,900 bytes still gave no frame in the story, probably because its message stays under the threshold.
Lowering the threshold to one piece would change how most games' first frames are repeated, and was not tried.

**Test.** `LargeViews.OfTwoDatagramsComeOverALineThatBuffersOne` is expected to fail.
