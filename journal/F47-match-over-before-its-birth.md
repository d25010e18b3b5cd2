# F47: a game that crashed in its first ticks got a 503 with no cause

**Found by** the independent test of games, on sites 80 ms apart. One request left an ending for each site, under ids that nobody was given. A sound game that is over at tick 1 did the same.

**Cause.** A founder commits alone, so the result was saved before a standby was seated. The seat then left, which was taken for a failed birth, and the next site was tried.

**Fix.** A match whose result is saved while its birth is under way is born. The backend gets 201, and reads the cause in the result. Its players are closed as `SAVED`.

**Considered, and not built.** A 422 with the cause would be wrong for the sound game, and would make the answer to one crash depend on the distance between sites.
Answering as soon as the match is ending would hand out an id whose only record is in one relay's memory.

**Cost.** None. Such a reply may list one seat, with `"whole": false`.

**Test.** `FailedBirths.AGameThatFailsAtItsFirstTickIsTriedOnceAndBlamed`, which was expected to fail until now. The bug's script holds.
