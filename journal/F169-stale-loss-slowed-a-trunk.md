# F169: old losses kept a trunk at its least rate after its link was back

**Found by** `Links.FramesDoNotFallAgainASecondAfterEveryLinkHasComeBack`, when unrelated changes drew its second seed again. Three players behind an entry relay got no frame for half a second, a second after the links had returned.

**Cause.** The trunk's controller saw its queue go, and ended that trial. In its next round it judged the losses that it had counted while the queue was full, and began a trial of loss. At 16 kB a second that took 0.8 s, and the log used all of the rate.

**Fix.** Losses that were counted before a queue drained are forgotten with it. The test is as it was.

**A wrong guess.** I suspected the new settled frames of [F42](F42-pieces-never-added-up.md). But no frame was even planned: the trunk had no room.
