# W7 and W9: guards that no test would have missed

**Found by** the review of the checks. Each test below failed when I took its guard out.

| Guard | Test | What it took |
|---|---|---|
| The gate holds a successor back until it has passed its predecessor's heads (W7) | `Order.ASuccessorThatIsSlowToCatchUp...` | Earlier tries made the successor's clock late, which a silent takeover always outlasts. Slow steps do it. `publish-at-once` now removes this guard alone |
| Kept inputs outlast a seat | `Arrivals.AtAnAuthorityThatIsCutOffOutlastItsOfficeAndItsSeat` | Nothing: the story had been written since |
| An entry relay ignores a client's word for who leads | `LostCandidate.*` | The heir must hear the other standby's doubt, and be heard only by the entry relay |
| An AF_XDP port's order across a stall between its reads | `InTurn.*` | The rule moved to a header |
| Malformed packets advance that port's time | `Xdp.ABacklogOfMalformedPackets...` | Two batches of datagrams that are one byte too long |
