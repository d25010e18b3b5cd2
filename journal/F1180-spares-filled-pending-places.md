# F1180: spectators' spare channels filled a gateway's pending places

**Found by** a tester, with `spare-channels-fill-gateway`: 660 spectators without UDP, and 256 pending places a gateway. They redialed 550 to 700 times a second for good, and far players took up to 4.8 s to join.

**Cause.** A spectator keeps its second channel open with Hellos. Only a Down makes a tunnel, so each spare held a pending place. One that had to make way redialed within a second, and evicted the next.

| Option | Verdict |
|---|---|
| A Welcome makes a tunnel | A replayed Hello gets one too, and could then fill the tunnels. |
| The client asks for a Down, or backs off | Clients of 0.6.0 would go on as before. |
| **Spares wait in the room that tunnels leave** | Built. They never keep a tunnel out, and leave an eighth of the descriptors free. |

In the script nothing is now refused, the crowd dials as often as in the control, and far players join in 1.8 s.

**Cost.** `tidewater_gateway_pending` includes spares, and so can pass 1,024. Whoever replays a Hello can hold the free tunnels' descriptors, and put spares back among the pending.

**Limit.** Once tunnels and spares fill both kinds of place, about 3,000 a thread, spares evict each other as before.

**Tests.** `GatewayTest.F1180Spare...` failed without the fix. `F1180Replayed...` guards the bound, and passed before too.
