# K25: matches stall while every link is at a third of its traffic

**Found by** the project's own trials of [full links](full-links.md), and shown by the independent test of known faults (`k25-links-at-a-third`).

**How it shows.** Four relays lead 16 matches of Skyline Brawl, and each link is cut from 412 to 138 kB a second, with 100 ms of buffer. No player gets a frame for the whole 15 s. Play is back within a second of the links.

**Cause.** The trunks' payload alone is 80 to 130 kB a second, before headers. So both directions stay full, a round trip takes 240 ms, leases lapse, and clients that hear nothing send more.

**Tried, and undone.** Each was one run on real relays.

| Change | Takeovers at one relay | Frames |
|---|---|---|
| None | 6 | None |
| `Hold` for as long as the authority keeps office, to players heard in the last 2 s, and frames paced down to 4 kB a second | 1 | None |
| The same, with repairs at 5% of the link, and snapshots at 2 kB a second | 0 | None |

I had guessed that the clients' alarm was the whole cause, as it was at a half. Holding them ended the elections, but the link stayed full. The log would have to shrink, by putting several ticks into one record, or some matches
would have to stand still so that others could play. Either is a new design. The longer hold would also keep players at a relay that has been replaced.

**Test.** `BadLines.MatchesPlayOnWithEveryLinkAtAThirdOfItsTraffic` is expected to fail.
