# F1303: a slowed standby turned to checkpoints that cost more than its replay

## The problem

A shard timed a game's steps, and compared half a second of them with a constant: 150 µs and 1.5 µs a KiB. A slow machine moved only one side of that.
Once a step of Skyline Brawl seemed to take over 5 µs, its standbys counted as worth shedding, just when the shard was short of time. They then spent 6 to 7 µs a tick on
checkpoints, and in one trial 3 of 60 results were `checked`.

## The mend

Each shard times its own end of every checkpoint: packing as an authority, with the trip to the game's process for the state, and taking as a standby. Their sum, and 100 µs for datagrams, is what a replay is compared with.

| Choice | Why |
|---|---|
| An end that has not been timed counts as 250 µs or more | The first turn to checkpoints is made before any was timed, and a tick that goes unchecked stays so. A game now needs steps of 20 µs at 60 Hz to be tried, where it needed 5 |
| A measurement fades into that guess in about a minute | One from a slow spell would otherwise forbid the only thing that could correct it |
| Snapshots at a match's birth are not used, though they are always at hand | Tick 0 is mostly zeros and needs no trip to the process, so they would make a light game's checkpoints look free |
| Not a higher constant alone | It hides this case, but books a heavy game's standbys at a price that nothing ever corrects, and says nothing of a state that compresses badly |

A sample may raise a mean by a quarter of itself and 5 µs, which is quicker than before in proportion to the higher threshold. With the old bound, a game that became heavy took 14 batches to be seen so, not 6, and three stories failed.

## Tests

`Checkpoints.AreNotForALightGameOnASlowedMachine` fails with the old constant. The simulator's checkpoints take no time, so `Checkpoints.AreWeighedAtWhatTheyLatelyTook` feeds the budget itself.
