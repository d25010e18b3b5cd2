# F1945 to F1947: two runs that left no record

**Problem.** One `burst.toml` on a veth, whose host took 23%, read back 926 of 992 results, with no violation. And one `bench --medium veth` in 48 said only "a promise was broken".
Both records are gone, so what follows are the same symptoms and no replays. A real-time process stood in for the host, by taking cores away in bursts.

## Results that were not read back (F1945)

The checker convicts a saved result that is later denied, but not one that stays `unavailable`. So "no violation" did not rule a loss out.
A trial now names the results that it did not read back, by their last answer, and says whether the API or any player had called them saved.

These are all the runs of `burst.toml` on AF_XDP, cut down to a surge of 400 to 1,200. No relay died in any, and none had a violation.

| What was starved | The lab waited | Runs | Created | Not read back |
|---|---|---|---|---|
| Relays and lab, on three cores that lost 25 to 80% | 15 s | 5 | 1,724 | 0 |
| Six relays, put on one core after the surge, which lost 30 or 60% | 15 s | 2 | 1,106 | **679** |
| The same, losing 30 to 80% | 40 s, and the cores came back after 22 to 27 s | 6 | 3,990 | 0 |

**None of the 679 had been called saved,** to the backend or to a player.

| Last answer | Matches |
|---|---|
| `not_finished` | 542 |
| `unavailable` | 134 |
| `presumed_lost` | 3 |

The lab gives up when nothing has been saved for 15 s, and then kills the relays. These matches stood still, as K26 says they may, and their relays all lived.
Only one of the six patient runs stood still likewise. There 448 of 547 matches were unsaved 27 s after the lab began to end them, and all were saved within 5 s of the cores' return.
So the 66 were most probably matches that the lab stopped waiting for. That the 679 would all have been saved too is not shown.

**A wrong guess** was that starving everything would do it. The bots then fall behind too, and the load goes with them.

**The lab's patience is unchanged.** A match that cannot be ended in 15 s should miss the service level.

## `presumed_lost` for a match whose seats live (F1947)

The proof of [K10](K10-presumed-lost-without-proof.md) asks control threads whether their relay leads the match. Those can answer while the shards are too starved to elect anybody.
So the three above were answered `presumed_lost` with every relay alive, and one of them was taken over at about the same time. The API's manual allows that: "it may still come back".
But a player who is given this answer closes for good. None was in these runs.

**Not mended.** The proof would have to ask the shards whether a majority of the seats remains, as the roll call does. That changes a message.

## The benchmark's broken promise (F1946)

`bench` now prints the trial's summary, with the evidence.

Each run here had 25 to 40 matches for each relay, on two or three cores that the lab shared.

| Medium | Each core lost | Runs that were read | With violations |
|---|---|---|---|
| `veth` | 4%, in bursts of up to 50 ms | 4 | 1 |
| `veth` | 10%, in bursts of up to 300 ms | 4 | 0 |
| `veth` | 12%, in bursts of up to 40 ms | 2 | 2, with 9 violations |
| Loopback | The same | 4 | 0 |

All ten violations were of the window: an input that was sent 117 to 140 ms after its tick was due, and not applied there. For the last nine the stalls were noted.
Each of them was sent during a stall that lasted beyond its window's end. Which of the two or three cores had its relay was not noted.
That is [F1512](violations-on-starved-hosts.md): on a veth the lab takes sending for arrival. The benchmark's mobile players stall for 220 ms, so some of their inputs always come at the window's edge.

The original had a host that took 1 to 2%, so it is very probably the same. The checker is unchanged. `bench` meters no stalls, so [F1860](F1860-a-frame-timed-after-a-stall.md)'s mend does not reach it either.

## The only entry relay's drain (F1871)

While no other entry relay is in service, new tickets name the one that drains, so it never has a moment without players.

| Option | Verdict |
|---|---|
| Name seats instead | An address cannot be taken back. See [F873](F873-ping-ticket-named-seats.md). |
| Refuse such calls with `503` | The drain would end, but nobody could start a match for as long as the longest one lasts. The hang harms no player, and a second entry relay cures it with no outage. Not built. |
| **Say it** | Built. The log warns once, and the status names the two remedies. |

On real relays, with a match of 4 s begun every second, the drain ended 10 s after either remedy: another entry relay added by a reload, or no more matches.
