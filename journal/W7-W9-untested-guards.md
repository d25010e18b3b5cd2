# W7, W9 and W10: guards that no test would have missed

**Found by** the review of the checks. Each test below failed when I took its guard out.

| Guard | Test | What it took |
|---|---|---|
| The gate holds a successor back until it has passed its predecessor's heads (W7) | `Order.ASuccessorThatIsSlowToCatchUp...` | Earlier tries made the successor's clock late, which a silent takeover always outlasts. Slow steps do it. `publish-at-once` now removes this guard alone |
| Kept inputs outlast a seat | `Arrivals.AtAnAuthorityThatIsCutOffOutlastItsOfficeAndItsSeat` | Nothing: the story had been written since |
| An entry relay ignores a client's word for who leads | `LostCandidate.*` | The heir must hear the other standby's doubt, and be heard only by the entry relay |
| An AF_XDP port's order across a stall between its reads | `InTurn.*` | The rule moved to a header |
| Malformed packets advance that port's time | `Xdp.ABacklogOfMalformedPackets...` | Two batches of datagrams that are one byte too long |

**W10.** Views are told apart by 64 bits, which makes a trial's history format 4. CI runs 200 seeds with `--entries`, and no more, because a few in
10,000 of those still fail. The seeds that were known to fail are other runs by now, so [stories](K21-K22-K29-last-seeds.md) stand for them.
