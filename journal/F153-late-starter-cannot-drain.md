# F153: a relay that starts after the others have drained cannot drain

**Found by** an outside test of the operator's tools.

**How it shows.** It waits a minute for another relay to take its recordings, and exits with 1. Nothing is lost.

**Cause.** It knows that a peer has drained only from that peer's beacons in this run.

**The attempt that failed.** I counted silent relays as gone. The drain was then prompt, but a relay whose own link was down for a moment exited with the only copy (`HandOver.OutlastsABlipOfItsOwnLink`).
Counting only those that were never heard in this run would do the same to a relay that starts while it is cut off, which sees exactly what this one does.

**Fix.** Noting it on disk would prove nothing, since the others may have started again beyond a partition. An exit with 0 would then tell the operator that the disk can go.
So the status stays 1, and only the minute goes: a relay that has heard nobody in this run is [unsure of a stop](F266-a-stop-needs-witnesses.md), and says so after a second.

**Test.** `HandOver.HoldsUpNoRelayThatStartedAfterTheOthersHadDrained`.
