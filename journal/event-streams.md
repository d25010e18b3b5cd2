# Events in an acknowledged stream (F177, F195, F199, F208)

All four had one cause: the sender did not know which events had arrived. A player's were sent again from the first hole on. A spectator's rode in one large scene at a time.

**Now** a client sends receipts with a bitmap, and one `EventStream` serves players and spectators alike. It is used only while a client is far behind, or its line is full, so ordinary games send what they did.

| Part | Why |
|---|---|
| A batch is kept until it arrives, and goes again once a later one has | Nothing arrives twice, and what has been sent once cannot be forgotten. |
| A controller of its own | It catches up quickly on a wide line. |
| A floor of one and a half times the pace of emission, within twice what arrives | A fair share of a full line may be less than the events need. |
| States wait while events are a second late on a full line | Paced frames and scenes do not heed loss, and took over half of the line. |
| A spectators' relay keeps events 4 s longer than it offers them | A latecomer began at the very edge, and had further gaps. |

**What failed,** in stories of 50 s on 14 lines, each for a player and a spectator.

- The controller alone took 70% loss for the line's own, since the frames filled the line whatever it did, and sent four times what the line carries. Above 30% loss only the floor's budget counts.
- A datagram on every tick, of one event each, needed twice the line. Small ones also squeezed large repeats out of the buffer. On a full line events now wait up to 150 ms for each other.
- Three times what arrives, in place of twice, mended nothing. Making the states wait did.
- Judging a line too thin by the oldest event that had not arrived: one unlucky batch was enough. It goes by the oldest that has not left.
- Events ahead of each scene: a scene larger than the buffer then never arrived, and events wait for their scene.
- One burst for each scene: a buffer of 20 ms does not hold 33 ms of events. On a full line they go in two halves.

| Of the 12 lines that have room for the events | With gaps, by the old ways | Now |
|---|---|---|
| Players | 4 | 0 |
| Spectators | 12 | 0 |

On the two that have not, there are gaps, and after some seconds the states get their share back.

**Cost.** About 13 receipts a second of up to 92 bytes, while a stream runs, and two small datagrams when a spectator opens a link. A stream keeps up to 512 KiB; spectators share 64 MiB a thread, as before.
A showing keeps two fifths more events. Where events take half of a line that cannot buffer one state, states are fewer: 67 in 50 s where there were 87, on 400 kbit/s.
Clients of 0.6.0 and earlier send no receipts, and are served as before, with these four bugs.

**Tests.** The four that were expected to fail: `ManyEvents.AllComeOnALineThatBuffersLessThanOneFrame`, `ManyEvents.CatchUpAfterAnOutageOfSuchALineWithJitter`, `BusyGames.EvenTheBusiestIsFollowedFromAfar`
and `LargeScenes.LeaveRoomForTheEventsOnALineThatTheyWouldFill`. `EventStreams.*` has harder lines, and failed with spectators' receipts ignored; and `WithoutReceipts.*` keeps the old ways tested.
