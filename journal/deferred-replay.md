# Deferring the replay of late inputs

## The problem

A player who is steadily `L` ticks late makes every tick cost `L + 1` steps: nine at 130 ms, and ten at 145. With a real game that is
most of the match's cost, and anyone can do it on purpose.

## The rule

A late input is judged and logged at once. If simulating it would cost more than two steps, and another such replay was made in the
last 50 ms, it waits, and the head is stepped without it. It stops waiting when its tick would leave the window.

| Choice | Why |
|---|---|
| The first long replay is made at once | One late input, or the burst after a stall, gains nothing by waiting |
| Replays of two steps never wait | Wired players are now and then a tick late, and their verdicts must not queue behind a cheat's |
| 50 ms, and not as long as the window allows | At 70 ms late, the longest wait would give 2.7 steps for 3.3, and show others that player up to 83 ms later and not 33 |
| A player's later input that is not deferred ends the wait | Every state then holds a prefix of each player's inputs, as games and the checker expect |

## The trap: the seal cannot both wait and feed the gate

The seal has a hash of the state, so it must wait for the replay. The [gate](gate.md) needs a tick to be sealed for good one tick
before it leaves the window. Taken together, the replay would have to come a tick sooner, which by the arithmetic is 5.5 steps at 130 ms and
no gain at all at 145.

So one word became two. A tick is *closed* when it takes no more inputs, and *sealed* when it has also been simulated and hashed. What is
closed follows from the ledger, so the log did not change. The gate and a successor go by what is closed, which is exactly what used to
be sealed. Confirmations go by the seal.

## Measured

Thirty matches with one late player each and a step of 20 µs, on a busy machine, one run each:

| Late by | Steps a tick, before and after | Its inputs on their tick | Wired `ack_extra_ms` p99 | Wired `confirm_extra_ms` p99 |
|---|---|---|---|---|
| 130 ms | 9.00, 4.34 | 100%, 100% | 18, 19 | 152, 184 |
| 145 ms | 9.99, 6.01 | 99.93%, 100% | 19, 18 | 169, 184 |

`storm.toml` on a quiet machine of 32 cores, three runs each in turn. The second column has all other changes up to ce2720a too.

| | 0.2.1 | With deferral |
|---|---|---|
| Matches per core | 58.2 to 62.0 | 67.6 to 69.1 |
| Frames on time | 99.93 to 99.98% | 99.86, 99.94 and 99.97% |
| Ticks held by the gate | 0.05 to 0.06% | 0.06 to 0.11% |
| Wired `confirm_extra_ms` p99 | 167 to 168 | 184 |
| Views that the checker could not explain | 0.12% | 0.11 to 0.14% |

One of the three runs missed the service level's 99.9% of frames on time. Calm matches were at 99.99% in it. I did not find the cause.

The dearest single tick rose from `W + 1` steps to `W + 2`, since a replay may now start at the tick that is about to leave the window.
