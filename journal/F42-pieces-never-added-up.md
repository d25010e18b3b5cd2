# F42: the pieces of a large view never added up

**Found by** the independent test of the clients (`lossy-line-starves-large-view`). The test of known faults showed the same on a small buffer (`k28-view-larger-than-buffer`, [K28](K28-large-for-the-path.md)).

**How it showed.** With a view of 16 KiB, a player who lost a fifth of its datagrams waited up to 30 s for a frame. One whose line buffered 8 kB never got any. A story showed that spectators fared as badly.

**Cause.** A whole view is 17 pieces, and each try was a new frame with a new number. All 17 had to come in one try, and a full buffer always dropped the same end.

**Fix.** After two tries in vain the authority keeps a large frame that stands alone, and sends those same bytes until they are acknowledged, or a rewind corrects them. The relay that has the link knows a repeat by its hash, gives it the same number, and starts at another piece.
Released clients already join pieces by number, so they are mended too. A spectator's relay does the same with a scene, which those who wait share.

Three things had to be bounded. A client ignores a message that it has completed, even if it could not use it then, so the thirteenth repeat is a new message. Frames that lean on the unfinished one stop after 20, or no number would be left
in reach when it came. And the acknowledgement of a repeated frame does not time the path.

**What failed, and what is left.** My first version repeated a frame from the first try on, whatever happened meanwhile. Both stories passed. But the simulator convicted it: a late input had since been rewound into that frame's tick and acknowledged,
so each repeat published a state that lacked it. A frame is now given up at the first correction. That leaves the bug wherever inputs are often late, as in its own story of sixteen lossy players, which is still expected to fail. Scenes are confirmed, so
spectators are mended whole. The cure for players would be a whole frame whose head is the confirmed tick, which no rewind touches. I had no time for it.

On real relays the script of F42 still shows, with waits of 0.3 to 5.1 s where they were 5 to 30. That of K28 still shows whole, no frame in 30 s, though its story passes. I have not traced why. A match whose only player
is not served may keep moving, and each new authority begins its tries afresh.

**Not chosen.** Pacing the pieces would cure the buffer and not the loss, and would need a timer for each link. Asking for the missing pieces would need a new client.

**Costs.** The first frame on such a line may be seconds old, as if it had been delayed. A copy of it for each player that has yet to acknowledge one, and a hash of every message of over two datagrams.
A game whose every *delta* is larger than the line's buffer still gets only these whole views, seconds apart.

**Tests.** `LargeViews.ReachAPlayerWhoseLineBuffersHalfOfOne`, which was expected to fail until now, and both `LargeScenes` stories, which failed before.
