# F641: a successor that had just restarted could not read its players

**Found by** a trial, whose record is lost. A tester found four causes of such convictions, and showed this one with `window/restarted-heir-drops-timely-inputs`.

**Cause.** A restarted relay has forgotten its links, and a client needs four round trips to find that out and make another. The new seat was first heir at once.

**Fix.** A doubt says how many players are linked to its seat, and a seat with fewer than another is passed over like one whose log lags. A handoff prefers an heir that has every direct player's link, and
waits for that as for any good moment. This needs nothing of the client, so released ones gain too.

| Not chosen | Why |
|---|---|
| Greet each seat again at every change of seats | It only narrows the gap, and adds handshakes just after a failure |
| Have the winner wait for its links | It lengthens the pause for everybody, and needs a bound that far players would pass |
| Seal inputs so that any relay can read them without a link | It is a change of the player protocol, which [came later](F641-inputs-without-a-link.md) |

**Cost.** A byte in a doubt. A handoff can come up to 400 ms later.

**Left.** The restarted seat still leads if no other can: in a pair, or beside a seat with a wrong state, a bad line or a lagging log. So it does if it is a handoff's only heir and its links take over 400 ms.
Two stories that were meant to show the last case lost nothing. But the simulator's seed 1868 shows the kind, now that it counts inputs on forgotten links.
A relay restarts, and 0.9 s later wins a second election, in which the only other seat has just stepped down. It first answers one player 65 ms after that, and two of its inputs lose their ticks.
The weights were right. Only standbys counted their links, so a seat that had led since the birth claimed none. Authorities now count too, and the seed passes.
`ARestartedHeir.F641GivesWay...` scripts the case, and failed without that.

**Tests.** `ARestartedHeir.F641CostsATakeoverNoInput` and `TimelyInputs.F641AHandoffWaits...` each failed without its half of the fix.
The script judges only rounds that the restarted relay wins, so it no longer sets up. A copy that judges whichever relay wins found none of 1,376 inputs lost.

## The checkers' rules

| Where | Was | Is |
|---|---|---|
| `check_successions` | Too far ahead was never a loss | It is one for a tick of the pause |
| `MatchClocks::earliest_due` | The epoch's promptest frame dated every tick, though it may follow a slip | Only a tick whose window ends after the epoch's 30th frame. Earlier ones go by inputs, or by the predecessor's clock |
| `Monitor::note` | A drop was at most 1 s older than the last status | At most 1 s older than the relay's last known work, since a paused shard does not count |
| The simulator | Inputs on a forgotten link had not arrived, and what a dropped relay had passed on was excused | Both count |
| The simulator | Only late verdicts were judged | No verdict may make an input earlier than it left, and a successor may not call a timely tick of its pause too far ahead |

`reached` and `EarliestDues` stay as they were: the relay was wrong. The first two rows have tests, which failed under the old rules. The third has none.
