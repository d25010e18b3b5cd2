# F165: slow views for spectators toppled relays

**Found by** an outside test of the fix for [F138](F138-slow-views.md).

**How it showed.** Ten players had a view of 25 ms and a spectator each. Sound matches on all three relays were taken over up to five times in 20 s, and their spectators fell up to 18 s behind.

**Cause.** A replay made every audience's view of every scene, in one piece, on the shard's thread. So did its start and its end.

**Fix.** A showing's views get a sixth of the time, and 10 ms and one view at once. Views of 5 ms or more also get no more than a third of what spectators have of a busy thread. Audiences take turns, and a scene whose view was not made is left out. The first and the last view wait their turn. Events are not affected.

**Cost.** Two readings of the clock for each view. A slow match's spectators get fewer states. Each delay that is watched is a showing with a share of its own.

**What failed.** The sixth alone stopped the takeovers, but was all that spectators had at the slow match's authority, where a sound match's fell 9 s behind.

**Tests.** `SlowGames.MakeTheirSpectatorsViewsInPieces` had a neighbour wait 676 ms before, through takeovers. `SlowGames.LeaveOtherSpectatorsTimeAtTheirAuthority` failed, narrowly, with the sixth alone.
