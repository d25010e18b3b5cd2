# Figures of 0.7.0

## The full house, as its manual gave it

A † marks a busy host, and bold runs missed the service level.

| Game | Asked for each core | Release | Matches a core | Frames on time, % |
|---|---|---|---|---|
| Skyline Brawl (0.3 µs a step), sockets | 240 | 0.7.0 | 87, 81, 83 | 99.99, 100, 99.99 |
| | | 0.6.0 | 87, 84, 81 | 99.97, 99.99, 99.99 |
| The same, on the busy host | 240 | 0.7.0 | 55†, **62**†, 79 | 99.97, **99.87**, 99.97 |
| | | 0.6.0 | **44†, 55†, 44†** | **88.61, 92.32, 96.58** |
| Skyline Brawl, [AF_XDP](../docs/network.md#af_xdp) over veth | 350 | 0.7.0 | **87†, 78†**, 122 | **99.68, 99.55**, 99.97 |
| | | 0.6.0 | **51†, 81†**, 94† | **91.08, 95.42**, 99.98 |
| | | 0.6.0, earlier | 119, 129, **130** | 99.96, 99.94, **99.67** |
| Ten players and 100 bodies in Box2D (27 µs a step, 150 KB of state), sockets | 100 | 0.7.0 | 21†, **23**†, 27 | 99.91, **99.87**, 99.96 |
| | | 0.6.0 | **16†, 21†, 18†** | **90.60, 93.05, 96.38** |
| | | 0.6.0, earlier | 27, 29, 29 | 99.91, 99.96, 99.98 |
| The Box2D game, AF_XDP | 100 | 0.6.0, earlier | **27, 29**, 30 | **99.87, 99.88**, 99.93 |

A full mesh can miss the service level's 99.9%, so plan for at most
75 matches a core of Skyline Brawl, 115 on AF_XDP, and by either I/O 25 of the Box2D game, which needs [a process for each match](../docs/games.md#processes).
More sites need a smaller reserve, and a busy host can halve what fits. The goals, 1.2 to 3 times what 0.5.0 held on sockets (98 of Skyline Brawl, 34 of the Box2D game), are all missed.
