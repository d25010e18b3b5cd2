# The second game

Until Lantern, the only real game was Skyline Brawl: ten players, 60 Hz, one view for all, built inside the checkout.
Anything that worked only for that shape would have been found by the first studio. So `examples/` was written from
the README, the docs and the two headers, and built against an install. It has up to four players, runs at 20 Hz (the
lowest rate allowed), has a view and secret events for each player, and is plain C.

It passed `game check` and played through a killed authority on its first run, with no change to the relay or the library.

## Choices in the game

**An input is a goal, not a direction.** In the lab a bot's view is a round trip old, so one that sends directions
would walk past its gem and back. A goal cell cannot be overshot. Directions were not built.

**An input for every tick, if only an empty one.** A game in which people mostly stand still invites sending nothing.
Two clients on a loopback mesh for 8 s, counting how far each confirmed tick was behind the newest head:

| The other player | 1 tick behind | 2 | 4 |
|---|---|---|---|
| Submits every tick | 152 | 1 | 0 |
| Submits nothing | 0 | 1 | 156 |

One silent player delays everyone's events by the whole window, 150 ms. The client's page did not say so, and now does.

**The backend takes a list of relays.** With one URL the tutorial's own kill would break it one time in three. It
treats `presumed_lost` like `not_finished`, because such a match may come back.

## A test that cannot lose a race

Killing the authority "in the middle" of a timed match is a race on a slow machine. A match of Lantern ends when all
its explorers are out, so the test starts three, waits for a find and a whole group, kills the authority, and only
then starts the fourth. That one also joins with a ticket that names a dead relay. The only clock left is the game's
three minutes. Each client must then have been told of exactly its own five finds, and of the saved result.

Each run has its own loopback address, made from its process id, so there is no port to choose. Its relays and bots
have a parent-death signal. Twelve runs at once on two cores, twice, on a machine at a load of 50 to 70: 24 of 24
passed, in 19 to 45 s.

## What it found

| Found | Now |
|---|---|
| A crashed match ended alone, but its result had no outcome and the log no cause, though the games page listed the causes | The result has the cause and the tick's inputs. The test takes its offset to `addr2line` |
| The games page's commands worked only in the checkout | They use pkg-config |
| No page gave the API's ports after `mesh new` | The mesh file's page does |
| The wait for a verdict reaches one tick, and the lab's limit of 60 ms does not scale with the rate | See below |

## Trials

`examples/trial.toml`, 50 matches, on a crowded 32-core machine: 17 takeovers with a gap of 196 ms at the median and
211 at most, every input on its tick, 78 of 78 results saved, and no violation. The service level did not hold: 99.29%
of frames were on time, and `ack_extra_ms` p99 was 86.

The same for 10 s with no fault, at real-time priority, beside a build of the game for 60 Hz:

| Rate | `ack_extra_ms` p99 | Frames on time | Bytes a second, up and down | Matches a core |
|---|---|---|---|---|
| 20 Hz | 49 | 99.75% | 787, 945 | 292 |
| 60 Hz | 18 | 100% | 2,351, 2,745 | 228 |

At 20 Hz that leaves 11 ms of the limit for everything else. Five more runs at ordinary priority, with the machine at a
load of 55 to 70 and the lab itself behind, missed most of the service level and had up to 973 unprovoked takeovers.
None broke a promise.

`game check` estimates 1,614 matches a core. With 50 matches the trials measured 292 to 470, presumably because four
relays' idle cost is most of the total; with 1,000, in one of the starved runs, 1,148.
