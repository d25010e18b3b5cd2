# F252: standbys exchange nothing until the authority dies

A firewall that takes no new flows before one standby blocks the takeover. It is a stall and no loss: with the table full for 45 s the match answered `unavailable`, and then resumed.

**Tried.** A knock a second between standbys whose shards exchange no pulses, which costs 2 datagrams a second where pulses cost 55. It is not in the product, since its datagrams change every seeded run, and five stories then fail on their own seeds.

| Story | Fails in 40 seeds without the knocks | With them |
|---|---|---|
| `LongWait.WhenTheAuthorityFailsSoonAfter...` | 8 | 3 |
| `SlowGames.AreSealedInPieces` | 0 | 1 |
| `SlowRewind.IsInPiecesThoughItMeetsTheEnd` | 14 | 8 |
| `PlayersLine.ThatIsTooThinOnTheWayUpKeepsItsInputs...` | 18 | 20 |
| `Links.AFullRelayDoesNotHold...` | 4 | 3 |

So four of them pass today by their seeds' luck. Those faults come first.
