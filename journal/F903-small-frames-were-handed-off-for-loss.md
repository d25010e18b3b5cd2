# F903: a match with small frames was handed off for its players' loss

**Found by** `LargeViews.ReachPlayersWhoLoseAFifthOfTheirDatagrams`, which failed on its own seed after unrelated changes, and on 4 of 36.

**Cause.** An authority hands off when most players report loss, since a large frame is lost with any of its datagrams. It went by the size of the view. This game's deltas are 30 bytes, so the loss did no harm.
But as soon as the last player had gathered its first view the match moved, and all sixteen began again.

**Fix.** Only players who have been sent a delta of several datagrams count. 1 seed of 100 still fails, with 5.3 s (`SEED_SHIFT=26`). It is not traced.

**Cost.** A match with a large view and small deltas stays at a relay that loses only its players' datagrams, as one with a small view does.

**Test.** That story, which failed without the fix. It now also allows no handoff.
