# K35: a restarted relay obeyed recorded datagrams

**Found by** the review of known bugs, which turned a remark in this journal into a script: the remark was that a late trunk message is harmless. A recorded offer,
sent again after a restart, founded a second match, and the feed had two endings for one reference.

**Cause.** A trunk's key had a random number of the sender's, and nothing of the receiver's. The window of numbers already seen died with the process.

**Fix.** Each process draws a *life*. A channel names the life that it is written for, until a receipt has come, and a receiver opens no new channel without its own. It answers
with a greeting, which is good once, and the sender opens the channel again. Lives also spread in beacons, so shards rarely wait for that. Only probes and echoes are
read from a stale datagram, and the watch already tests those for freshness.

The same hole was open with no restart: a receiver remembered three runs of a peer, and took a fourth-oldest afresh. It now remembers that it has forgotten, for 1,024 runs, and greets.

**What went wrong on the way.**

| Try | Outcome |
|---|---|
| The life in the key, learnt from beacons alone | Not built. A datagram for an old life cannot then be authenticated, so nothing can answer it, and two shards would wait for their control planes' next probe: 50 s among 1,000 relays |
| The life in every header, and a greeting for every stale datagram | Worked, at four bytes on each datagram and a round of greetings at every start. Seven stories failed by small margins, not all for this reason |
| Greetings as the only change | A standby used to learn of its authority's restart from the first pulse. Now its own pulse was dropped first, and a takeover took 601 ms where 600 are allowed, or a second election. A greeting from a new life now counts as that news |

**Changed checks.**

- `ARestartedReceiverNeedsNoHandshake` asserted the bug. It now holds for a receiver that has been introduced.
- `AHomeThatCannotTellTheDateTakesTheSenders` restarted a mute relay, whose new life nobody can learn. It is now mute without the restart, which leaves it as short of a calendar.
- Two stories of links were drawn again by the four bytes, and failed. See [W8](W8-stories-on-their-own-seeds.md).

**Cost.** Four bytes on control datagrams, and on a shard's until its first receipt. A relay that nobody has heard since it started gets nothing but probes.

**Tests.** `ARestartedRelay.*` in `tests/stories/edits_test.cpp`, which saw 15 reports of founded matches with the check taken out, and two of `Trunk.*`.
