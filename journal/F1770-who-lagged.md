# F1770: "I lagged in match X" had no answer

**The problem.** After F1304 a result had means of loss and round trip, and a list of failovers. But what a player calls lag is a spell with no frame, and nothing kept those.
A line that stalls for 220 ms every 12 s loses nothing, so it read as perfect. Light loss toward a player read as nearly none, since clients reported only 3 losses in 24.
Nothing said why an authority went, and a player behind an entry relay had a `loss_permille` of 0 that meant "not measured".

## Waits

A wait is the time between two acknowledgements of new frames, if that is 100 ms more than usual. The row already had `acked_at`, so a healthy acknowledgement pays one comparison. All else is in `LagMeter`, which no healthy tick touches.

| Option | Why not |
|---|---|
| The client reports its waits | It alone knows them exactly, but released clients would report none, and a player who wants a refund would report many. |
| Keep every player's longest gap, however short | It is never 0, so it costs every result about 11 bytes a player, to say that frames came 17 to 40 ms apart. |
| Decide the cause when the result is read | That needs every wait of every player in the result. The authority has them for free while the wait ends. |

The cause is decided as the wait ends. It began with the last authority's last frame; or the authority made no frame for half of it; or most of the others waited from about the same time; or else it was the player's own path.
The first to recover from a shared outage finds the others still waiting, and the last finds their waits noted, so both are looked for.

**Through a failover.** A successor takes the due time of the inherited head as the start of everybody's wait. In the simulator that is within 40 ms of what the client felt.
Measurements are logged every 2 s, so an authority takes up to that with it. The ledger knows when it last had each player's, and adds the gap to `unmeasured_ticks`, from the log alone.
A wait that is a player's longest so far is logged at once, since a bad spell is often the last thing that an authority sees. Logging everything before a handoff was not tried: the heir may win without that record.

**A wrong first try.** Waits were ignored once a match was ending, since frames are few then. But the last measurement is taken just after the end is logged, so a player who had heard nothing for the last 2.5 s read 916 ms. Now only waits that begin after the final tick are ignored.

## Skipped frames

Nine rules can hold a frame back. Counting in each would have spread the meter over the hot path, so the count is the gap in frame numbers when the next frame does go.
It is the player's unless the relay was full, took turns or ran out of time. Those, and ticks with no frame at all, are one figure for the match, `thinned_ticks`. Stored for each player, it would have cost most results ten marked parts.

## Loss toward the player

`up::Losses` gives the client's totals for the epoch, at most every 2 s and only while they grow. Totals survive the loss of a message, and starting them again with each epoch spares the successor a baseline.
Changing `Report` instead would have fed light loss to the frames' controller.

| Simulated | True, per mille | By `Report` | By `Losses` |
|---|---|---|---|
| 30% lost for half of a match | 150 | Passed a test for 75 to 150 | 154 |
| 3% lost, through a failover | 30 | Not run. By the binomial about 5 | Within 9 |

On real relays two lines that lost 3% read 3.3% and 2.2% over 20 s. Loss from a player behind an entry relay is still not measured, since convoys do not carry it. The result now says so, as `relayed`.

## Size and cost

All of a player's figures that 0.7 lacked share one mark, a bit for each, and only those that are not 0. A healthy player costs a result no byte, and a match one more. By the encoding, a player who sat through one failover costs about 18, where it cost 6.
`Metered` left `Ledger::Player`, which every tick fetches, to make room for the new figures.

`lab/logic_cost/check` went from 90,682 instructions a tick to 90,927, which is 0.27%. Other changes of that hour are in the second figure.

## The explanation

It is made by the relay, so the command line and the console cannot disagree. Its sentences hold no name, so no player's text can pass for one. Its thresholds are judgement, not measurement, and `docs/lag.md` states them.
It cannot tell an entry relay's fault from its player's line, nor one venue's line from the relay's.
