# The standbys' replay as the reserve

## The problem

With a real game, standbys made two steps of every three, and relays still kept too little time free for a neighbour's death.
Release 0.2.1 admitted over 40 matches of Crates (Box2D, 150 KB of state) for each core, and held 15 through a kill.

## Always, never, or while there is room

Four relays on a core each were asked for 43 matches a core, and the busiest was killed. These are three runs of each at 66718fb, on a quiet
Zen 5, two at a time. The variants are one line each in `ReplayBudget`: `saving` returns 0, or `allows` ignores `hot_`.

| Standbys replay | Matches a core | Frames on time | Survivors busy | Gap at p99 | Trunks, kB a match-second | A divergence shows |
|---|---|---|---|---|---|---|
| Always | 38 to 42 | 67 to 82% | 86 to 90% | 199 to 294 ms | 11 to 12 | Within 16 records |
| Never | 43 | 98.7 to 99.4% | 65 to 73% | 195 to 261 ms | 41 | At a takeover, when it may end the match |
| While there is room | 43 | 98.2 to 99.5% | 62 to 82% | 208 to 260 ms | 30 to 33 | Within 16 records, or once there is room again |

The last column is by construction, and the simulator's stories check the last row. Replaying while there is room gives about what never replaying
gives, and costs no bytes and no blindness in ordinary running. Catching up did not show in the gap.

None of these runs reached 99.9%. Even without replay one survivor had 1.4 to 1.9% late while the others had almost none, at the same load. A dump of the
beats' costs showed why: an heir keeps its matches' beats, and every relay filled the same few beats first.

## Choices

- **The standby asks.** It names the record that it holds, and repeats the request with a map of the parts that came. The authority keeps no
  timers, a lost part or a new authority needs no rule of its own, and the group's protocol knows nothing of it.
- **The first checkpoint is whole.** The standby could instead replay up to a state that the authority pins. For Crates a whole state takes about 380 µs to
  make, which is less than that replay, and it also rescues a standby that has fallen far behind.
- **A budget, not idle time.** Replaying in whatever time is left would need no controller, but the thread would always look full, to the governor and to
  admission. I did not build it.
- **The budget backs off.** At first it shed above 85% busy and took replay up again below 75% at once. The load then swung between 55 and 80% every few
  seconds, and each swing cost whole states. It now heeds late ticks, aims lower and waits 2 s.
- **Cheap games keep replaying.** Each shard times a game's steps, and compares half a second of them with a checkpoint's fixed and per-byte cost.
- **One hash for a run of records**, where there was one for each. The last state is the one that matters.

## The encoding

Crates, with zstd at level 1 unless it says otherwise. The first two rows' times leave out the pass that makes the exclusive or.

| | 0.5 s of change: KB, µs to pack, µs in zstd to unpack | 2 s | Whole |
|---|---|---|---|
| Exclusive or of the whole state | 9.2, 156, 57 | 12.7, 209, 72 | 23.9, 340, 105 |
| The same at level -3 | 11.1, 110, 40 | 15.2, 143, 51 | 29.2, 268, 88 |
| **Only the words that differ, with masks** | 8.4, 146, 26 | 11.8, 203, 37 | 23.8, 376, 96 |
| The same at level -1 | 9.8, 137, 15 | 13.5, 151, 25 | 25.3, 316, 81 |
| The same, with each word's bytes in four planes | 9.2, 128, 33 | 12.8, 157, 32 | 27.9, 418, 94 |

I expected byte planes to help, since floats change in their low bytes. They made it larger. The words won by less than I had hoped, but only their scan
grows with the state, and the receiver touches only what changed. Snapshots use the same code, which takes Crates' from 150 KB to 24.

## What a studio should plan for

`game check` times an authority's tick over a crowd of matches, and multiplies it by a factor. Admission, at a limit of 80% busy, let in:

| Game | Its tick, µs | Matches a core | The factor that this implies |
|---|---|---|---|
| Skyline Brawl | 0.5 | 122 | It sets the relay's own cost |
| Crates, 30 boxes | 25 | 76 | 2.0 |
| Crates, 100 boxes | 42 | 52 to 55 | 2.4 |
| Rubble | 343 | 13.5 | 1.9 |

My first guess was 1.5, from rewinds and checkpoints alone. It is 2.25, which is within 20% of all four. They are the points that it was fitted to, so
they do not test it.
