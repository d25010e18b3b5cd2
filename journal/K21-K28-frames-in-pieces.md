# K21 and K28: frames in pieces were repeated blindly

**Found by** the simulator. To make the misses common, a private build drew one lone fault and views of 3.6 kB in every run. Of 24,000 such seeds 12 missed the second, most on lines that lose 2 to 5%.

| Cause | Fix | Story (`Resuming.`) |
|---|---|---|
| A paced frame's pieces went round whether or not they had arrived | The client names those it has (`PiecesHeld`). A piece goes again if a later one has arrived, or after a silence | `K28AThinLine...` |
| A client with no frames tries other links and sizes. Each sent the frame again, or began it afresh | Neither happens while pieces are arriving | `LargeViews.KeepComingThoughSuchALineIsAlsoThin` |
| Once such a frame was acknowledged, its copies stayed in the controller's window. The next frame, which lets the client confirm it, waited up to a second | The window is emptied, if the client names its pieces | None of its own |
| At 4% loss, a frame of six pieces is lost one time in five. After two, the authority sent nothing for 200 ms, until it could make a settled one | The second try goes twice, behind everybody's frames, and the pieces of both copies add up. So does a frame after a missed one, at most every 300 ms and up to 12 pieces | `K21ASuccessorsFrames...` |

Each story failed without the fixes. The longest waits in 15 s, in seconds, over six seeds with views of 16 kB:

| Line | Change a frame | Before | After |
|---|---|---|---|
| 2 Mbit/s, 4 kB of buffer | 16 kB | 0.3 | 0.4 |
| 128 kbit/s, 4 kB | 16 kB | 5.2–7.4 | 1.6–2.7 |
| 128 kbit/s, 1.6 kB | 4 kB | 3.0–4.5 | 0.6–0.7 |
| 400 kbit/s, 256 kB, 10% loss | 16 kB | 4.1–14.3 | 2.4–7.1 |
| 20% loss | 16 kB | 1.7–3.5 | 0.8–1.7 |
| 10% loss | 16 kB | 1.5–2.1 | 0.9–1.4 |
| 20% loss | 4 kB | 0.8–1.1 | 0.7–0.9 |
| 5% loss | 6 kB | 0.4–0.7 | 0.3–0.4 |

**What failed.** A second copy straight after the first pushed other players' frames out of a relay's shallow buffer (`LostFrames`). Doubling frames of 32 pieces lengthened the waits at 20% loss.
Paced frames then came so quickly that a client never found its path too narrow for the others, so they no longer count against that.
Parity pieces would cost fewer bytes, but released clients could not use them.

**Cost.** One optional message, at most every 25 ms, which relays of 0.6 count as a bad datagram. A takeover can send a player with large views one more of them. The table's first row.
Clients of 0.6 and earlier gain only the last fix.

**Left.** A thin line with a deep buffer is still sent bursts before its rate is known. `K28FramesOfManyPieces...` is expected to fail.
