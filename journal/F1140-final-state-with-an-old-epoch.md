# F1140 (narrowed): a final state was labelled with an old epoch

**Found by** a tester's checker. A player who slept across a takeover and the end got the final state with epoch 1, though epoch 2 had confirmed it. The state itself was right.

**Cause.** Where no frame can be made, the final state comes as a `Scene`, which names no epoch. The client gave it that of its last frame.

**Fix, in part.** A `Standing` of generation 0 goes ahead of each such `Scene`. Every client that has joined ignores that, by the protocol. The new library takes its epoch, or that of any later frame, decoded or not.

**What failed.** A true `Standing`: a player who returns to an authority without a lease is never settled, so none could be sent.

**Not chosen.** A field in the `Scene`, which released clients would find malformed. Holding the state back until the epoch is known: relays of 0.6.0 never say it, and a label is not worth a final state.

**Left.** The label is still old if that datagram is lost and the `Scene` is not.

**Tests.** `FramelessEnd.F1140*`. The first one's case was seen to fail before, and the second was expected to fail.

## The rest

A player's `Scene` has no events, and no released library reads its batch. So an empty batch now carries the epoch, and the label cannot be lost apart from the state. It costs three bytes.

**Not chosen.** A new message for a client that asks. The client in question has just come back to an authority that never heard it, so its request could be lost in place of the `Standing`. Sending both forms would double a view of up to 16 KiB.

The `Standing` stays, since clients of 0.7.0 get their label from it. Those of 0.6 and earlier keep the old one.
