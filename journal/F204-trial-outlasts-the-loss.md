# F204: a trunk stayed at its least rate for most of a second after its link was back

**Found by** `Links.FramesDoNotFallAgainInTenOtherRuns`, when one more byte in the beacon drew its runs again. Players behind an entry relay had 10 frames a second for 1.4 s.

**Cause.** After a loss, a trunk tries a lower rate until 24 datagrams have been counted, or for a second. At its least rate that many take 0.8 s. A trial that began as the link came back thus held off all growth.

**What failed.** Growing two thirds faster, which had helped in [W8](W8-stories-on-their-own-seeds.md), changed nothing: the time went before growth began.

**Fix.** A trunk's trial that has lost nothing ends after 300 ms. Players' lines are as they were.

**Cost.** A lossy trunk that carries little may need more trials to learn that the loss is its own.

**Test.** That story, on its seed 3, failed without the fix. With it and [F203](F203-one-match-takes-a-trunks-room.md)'s, seeds 1 to 96 all recover in time.
`TrunkFlow.ATrialOfLossThatBeginsAsTheLinkComesBack...` scripts the case, and fails without the fix.

**Left.** That test first had a round trip of 20 ms, and the fix did nothing there. By reading, a loss from before the trial is counted in it unless its first round ends on an older datagram, so the trial is not clean and lasts its second.
