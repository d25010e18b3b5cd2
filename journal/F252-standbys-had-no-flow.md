# F252: standbys exchanged nothing until the authority died

**How it showed.** The firewall before one standby took no new flows. The match played on and was whole, but nobody could take over until the firewall had room, 6 s later.

**Fix.** A shard knocks about once a second at each fellow standby's shard with which it exchanges no pulses, once for all their matches. A knock is answered without any state, so the flow is established both ways.
It is spare traffic, which a full link does not send.

| Option | Datagrams a second that a thread sends to such a peer |
|---|---|
| Pulses between standbys | 55 |
| A knock a second, and the answer to the other's | 2 |
| Elect through a courier | None, but a mesh of three has no courier once the authority is dead, and a courier's flows may be new too |

Linux forgets a quiet flow after 30 s or more, so rarer knocks would do. They would need a duration of their own, and one that was lost would leave a new match exposed for that long.

**A match that was born while the table was full was still called whole.** A standby now tells its authority when five knocks in a row have brought nothing, or only a courier reaches its fellow, and it is left with too few to elect anybody.
The match is then not whole, and `TidewaterSeatsLacking` fires. A courier does not count, since it may be the authority's own relay or site.

Neither standby is replaced: both complain, and nothing shows whose firewall it is, so the group might change seats every 5 s for good.

The simulator's runs with a dead link waited for `whole` before they killed the authority. They now wait for a seat on every site, and ask the same of the takeover.

**Tests.** `NewTrunks.AreNotNeededForATakeover`, and `NewTrunks.F252...`, which was expected to fail.

## The stories that it upset

The knocks change every seeded run. Five stories then failed, which kept the fix out for a while. None failed because of the knocks, and four had a fault behind them that their seeds had hidden.

| Story | Cause | Other seeds that fail, before and after |
|---|---|---|
| `LongWait.WhenTheAuthorityFailsSoonAfter...` | [Support outlasted starvation](K21-support-is-given-back.md) | 5 of 40; none |
| `SlowRewind.IsInPiecesThoughItMeetsTheEnd`, `SlowGames.AreSealedInPieces` | A thread made a late frame, and then replayed 24 ms of a slow game before it flushed. It now flushes first, if a step takes longer than a frame may wait | 3 of 20; none of 41 |
| `PlayersLine.ThatIsTooThinOnTheWayUp...` | [F200](F200-thin-uplink-loses-ticks.md), which is only eased | 13 of 20; 6 |
| `Links.AFullRelayDoesNotHold...` | Not traced | 4 of 40 when first tried, and none of 20 since |

**A wrong guess.** In the slow games' stories the governor also thinned a cheap match, for time that a standby's replay was taking. Not thinning where all frames take under 1% of the thread mended one story and not the other.
It was undone: thinning also has players send fewer datagrams, which is what relieves a thread that is busy reading.
