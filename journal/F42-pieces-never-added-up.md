# F42: the pieces of a large view never added up

**Found by** the independent test of the clients (`lossy-line-starves-large-view`). The test of known faults showed the same on a small buffer (`k28-view-larger-than-buffer`, [K28](K28-large-for-the-path.md)).

**How it showed.** With a view of 16 KiB, a player who lost a fifth of its datagrams waited up to 30 s for a frame. One whose line buffered 8 kB never got any. A story showed that spectators fared as badly.

**Cause.** A whole view is 17 pieces, and each try was a new frame with a new number. All 17 had to come in one try, and a full buffer always dropped the same end.

**Fix.** After two tries in vain the authority keeps a large frame that stands alone, and sends those same bytes until they are acknowledged. The relay that has the link knows a repeat by its hash, gives it the same number, and starts at another piece.
Released clients already join pieces by number, so they are mended too. A spectator's relay does the same with a scene, which those who wait share.

Three things had to be bounded. A client ignores a message that it has completed, even if it could not use it then, so the thirteenth repeat is a new message. Frames that lean on the unfinished one stop after 20, or no number would be left
in reach when it came. And the acknowledgement of a repeated frame does not time the path.

**What failed.** My first version repeated a frame from the first try on, whatever happened meanwhile. Both stories passed. But the simulator convicted it: a late input had since been rewound into that frame's tick and acknowledged,
so each repeat published a state that lacked it. The second version gave a frame up at its first correction. That left the bug wherever inputs are often late, and on real relays the waits were still 0.3 to 5.1 s.

The third repeats a *settled* frame, whose head is the confirmed tick. No rewind touches that, and released clients take it as any other frame. It is held until the confirmed tick has passed the last head that was sent, since a head never falls.
Its view is not the one that the match remembers under that frame's number, so it goes into the player's own kept view, and no later frame names it as a reference. It carries only verdicts that an earlier frame was sent with. At first it carried all, and seven of 8,000 seeds convicted it: other players already had later heads that lacked an input which this earlier head acknowledged. Then it carried none, and a player who got no other frames got no verdicts. The script's waits are now 0.9 to 2.9 s, in one run.

The handoff of [K23](K23-needless-and-missing-handoffs.md) then broke the story of sixteen lossy players: it moved the match while first views were adding up. It now waits for them. Over 16 seeds the longest wait was still up to 5.8 s,
so the first round of repeats goes three times as fast, and it is 2.2 to 4.9 s.

**Not chosen.** Pacing the pieces would cure the buffer and not the loss, and would need a timer for each link. Asking for the missing pieces would need a new client.

**Costs.** The first frame on such a line may be seconds old, as if it had been delayed. A copy of it for each player that has yet to acknowledge one, and a hash of every message of over two datagrams.
A game whose every *delta* is larger than the line's buffer gets only these whole views, seconds apart.
Such a player first had to use up all its frame numbers on deltas that could not arrive, and waited 9.5 s in `LargeViews.KeepComing...`, and 25 s in a simulated run. A large delta that has gone unacknowledged for 400 ms and two round trips now gives way to a settled frame at once.

**Tests.** `LargeViews.ReachAPlayerWhoseLineBuffersHalfOfOne` and `...WhoLoseAFifthOfTheirDatagrams`, which were expected to fail, and both `LargeScenes` stories, which failed before.
