# F151: a burst of creations with a slow `init` stalled running matches

**Found by** an outside test of games' faults. With an `init` of 30 ms, 100 creations at once made other players wait up to 0.8 s, and drew takeovers.

**Cause.** A shard obeyed up to 32 orders in a turn, however long they took.

**Fix.** It begins no further order after 3 ms.

**Cost.** Such a burst is founded more slowly, as running matches get their share.

**Test.** `ShardThread.ReadsItsPortBetweenSlowBirths` saw 20 births after one reading before.
