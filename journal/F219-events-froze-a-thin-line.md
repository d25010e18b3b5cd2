# F219: one event a tick stopped a thin line's frames for good

**Found by** an outside test of thin lines. With a view of 200 bytes and one event of 64 a tick, on 64 to 192 kbit/s, no frame or verdict came after the first seconds. 0.4.0 froze too.

**Cause.** Once 32 events were owed, every frame had them all, and so three pieces. A small buffer dropped the last each time. A client asked for its events apart only after it had decoded such a frame.

**Fix.** While no frame is acknowledged, one has only 400 bytes of events, which serves released clients too. And a client asks for its events apart as soon as it loses a datagram among two or three pieces.
Of 21 such lines in stories, 18 froze before, and none with a first version of this.

**What failed.** Going by the controller's full window. Lost bytes count as having passed, so that window had grown too wide to fill, and a released client still froze.
Asking for events apart beside a large view too left the player of `ManyEvents.AllComeOnALineThatBuffersLessThanOneFrame` with no event at all.

**Left.** On a line that is too thin for the events, or buffers less than a batch, the relay can send events at up to 16 times the line's rate. It did before. No fix was tried.

**Cost.** Two small datagrams a second from a client that loses pieces. On a line that is too thin for the events there are gaps, as in [F177](F177-events-behind-frames.md).

**Tests.** `ManyEvents.StopNoFramesOnALineThatCannotBufferOneBatch` and `ReleasedClients.GetFramesOverALineThatCannotBufferOneBatchOfEvents`, which failed before.
