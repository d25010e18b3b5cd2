# F27: answers went to the lane's shard, whoever had asked

**Found by** the independent test of the backend and its guards. With two threads, a replaced player greeted the neighbouring port a thousand times,
and its successor closed as `REVOKED`. A spectator did the same, and another's scenes fell from 30 a second to 10.

**Cause.** Any shard welcomes any Hello, but what came back was sent to the shard of the match's lane. There a link's handle named somebody else's link. And
a seat knew a stream of scenes by relay, so two shards of one relay kept cancelling each other's.

**Fix.** A way to a player, and a spectators' stream, now name the shard and not the relay. The homes' answer goes to the shards that asked. A stray shard
reaches the authority over a trunk even on its own relay. Each relayed item carries the ticket's number, and is delivered only to a link with the same.

Dropping such Hellos would have been two lines. But a ticket from before a change of `threads` names just such a port, and released clients follow
no redirect ([F19](F19-ports-from-the-wrong-file.md)). Passing the raw datagram to the right shard fails too: its answer would leave from a port that the
player's NAT has never seen.

**Cost.** A byte for each player in each frame that crosses a trunk.

**Tests.** `AStrayShard.*` in `tests/stories/edits_test.cpp`. Both failed before the fix: no answer came, and an honest spectator had 45 scenes of 120.
