# Trying the trunks' aliases, waits and blobs again

A second look at [fewer-trunk-packets.md](fewer-trunk-packets.md) and [one-blob.md](one-blob.md), on real relays. Each pair is one run of 5e179ca9 and one of 33d6e13d at the same moment, on two cores each
of a busy machine. About half were void by the host's steal, so read only large differences. The checker found no violation in any of 16 pairs, two of which had the mend below.

## F1601: a player near the window's end lost ticks by the wait

An input waits until 2 ms before the authority's tick, which may also be the end of its window. A hiccup that the soundings did not show then costs it its tick, where it had had up to 17 ms in hand.
No promise broke, since reaching an entry relay is not arriving. The wait is left out of the reported lead, so nothing showed why.

| Inputs that lost their tick, %, of players who are late by | 130 ms | 140 ms | 145 ms |
|---|---|---|---|
| Trunks jitter 1 ms: before the waits, and with them | 0, 0.01 | 0, 0.19 | 0.19, 0.33 |
| Before the waits, and mended | 0, 0 | 0, 0 | 0.03, 0 |
| 8 ms and 2% loss: before the waits, and with them (two matches moved) | 0.25, 0.48 | 1.7, 3.0 | 2.5, 5.0 |
| Before the waits, and mended | 0.45, 0.36 | 2.1, 2.0 | 3.3, 3.0 |

On starved cores such players lost 3 to 6 points more with the waits. Where 3% of datagrams were held for 20 ms, which is past any margin, the waits made no difference.
In the simulator, with 3% of a trunk's datagrams held for up to 8 ms, players 137 ms late lost 140 inputs of 6,000, and now lose none.

| Option | |
|---|---|
| Open each datagram as it comes, and look at its stamp | Gives up the saving in CPU, and an entry relay has no match clock |
| No waiting while the gate holds | A silent player holds it too, and so does a narrow link, where more datagrams would hurt |
| Name the late players in the answer to a sounding | Exact, but more state at both ends for a rare player |
| Leave soundings unanswered while a player of that entry relay is 100 to 250 ms behind (kept) | No state. The timetable lapses after 750 ms, so a stall or a leaver does not end the waits |

**The first form ignored queues.** Where a narrow trunk is what makes players late, it would add datagrams to the queue. So it now holds only while that is under 20 ms. The real runs above had the first form.

**The cost:** that match's inputs through that relay take as many datagrams as before the waits. The same may happen in a game whose players send inputs only now and then.
**What is left:** an input that a stall puts in the last tick of its window still waits, as do a late player's in its first 750 ms.

## F1602: five matches share a slow trunk less evenly than their story asks

`ASlowTrunk.IsSharedByAllItsMatches` fails at 8 of 14 values of `SEED_SHIFT` without that mend, and at 9 with it. It passes at 0. The worst match gets about 4 frames a second where 5 are asked.
Release 0.7.0 fails at 1 of the 14, so this is new. The cause is not found. With no rest for a queue it fails at 7.

## What held

| Tried | Before | After |
|---|---|---|
| `entries.toml`, 16 matches, no faults: a wired player's verdict, median and 99th percentile, ms | 15.3, 30.2 | 15.2, 30.7 |
| Its confirmation | 32.1, 130 | 32.0, 131 |
| Its trunk datagrams for a match in a second | 430 | 330 |
| With its faults, three runs: the verdict's median | 22, 26, 20 | 27, 22, 16 |
| The takeovers' median gap | 154, 135, 129 | 138, 151, 130 |
| `failover.toml`, 16 matches: median and longest gap | 128, 167 | 125, 193 |
| Five restarts of authorities and entry relays after 20 to 50 ms, and a pause, with 1% loss: median and longest gap | 157, 256 | 150, 273 |
| Inputs on their tick in that, % | 100 | 100 |
| States of 1 MB, 5% loss, reordering and two kills: longest gap | 270 | 214 |
| The longest that one of its four spectators waited for a first state | 10,473 | 818 |
| 20 Hz, 1% loss: ticks lost by players 140 ms late, %, unmended | 0.7 | 1.0 |
| 128 Hz likewise | 0.14 | 0.15 |

- **A wrong guess:** the first run with faults showed verdicts 5 ms slower. The next two showed them 4 ms quicker. Clients lead by more for a while after each move, and the median follows that.
- In the trials of six matches with late players at 60 Hz, trunks carried 13 to 26% *more* datagrams than before in three short runs, and between 11% fewer and 10% more in four longer ones. Those counts include padding. It was not traced.
- `tidewater-audit --entries --matches 12`, seed 1601, held, with 281,000 inputs applied.
- Six relays with 365 matches, allowed 1.5 times the busiest one's datagrams, dropped none after a pause of 2 s, and lost no match.
- Reading found no way for an alias to name another player, or to stay unreadable after a restart.

## A fleet's bots no longer write `Delivered`

No verdict of a fleet's checker depended on it. The window's check skips a delivery inside a trouble, and the examiner makes each match one trouble. The check of successions needs a list that a fleet leaves empty.
The check by round trips takes every late input of an untimed diary, delivered or not. Only the count `unchecked.deliveries` changes.
