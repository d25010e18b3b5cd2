# F234: an input that a client stopped repeating cost later ones their ticks

**How it showed.** With no fault, the lab convicted a relay of refusing timely inputs in 4 of 9 runs of `scenarios/world.toml`. The players were about 100 ms away, and had just stalled.

**Cause.** All three parties had a share.

| Who | What was wrong | Now |
|---|---|---|
| The lab | It guessed a datagram's inputs from the client's rule for repeats | It opens each datagram (`UplinkTap`). An input has arrived when it and those before it are delivered |
| The client | It stopped repeating an input after 150 ms, until it learnt of the loss a round trip later. Inputs are judged in order, so the later ones waited | Every datagram begins with the oldest unheard input. The budget for repeats and its two durations are gone |
| The authority | It judged an input that had waited beyond a gap by the arrival of the one that filled it | It uses the input's own arrival, which helps released clients too while the tick is open |

**Not chosen.** Mending only the lab would have ended the convictions and left the lost ticks. Judging out of order would break the order of verdicts, on which released clients rely.

**Cost.** A client whose round trip is over 150 ms repeats each input for that round trip.

**Tests.** `Window.OfAFarPlayersInputIsNotSpent...`, `Arrivals.BeyondAGapKeepTheirOwnTimes` and `BehindALateInput.*`.

**Repeats.** Fourteen runs of `world.toml` with measured round trips, on three later builds, had no violation in over 10 million inputs each. They had 16 busy cores, so their timings do not count.
