# The baseline

Commit 0092964, tagged `baseline`, is the first on which a whole trial ran. Later versions are measured against it. Its
`scripts/build` leaves the lab out, so also run `cmake --build build --target tidewater-lab`.

| Figure | At the baseline | Method |
|---|---|---|
| Matches per core | 153, 154, 164 | 300 matches on five one-thread relays, the players of `failover.toml`, no faults, sockets; 32-core EPYC. Only the third run held the service level. |
| Takeover gap | 198 ms at the median, 238 at most | `first-match.toml`, 8-core EPYC; no violation, 68 of 68 saved |
| A wired player's bytes a second | 2,635 up, 6,785 down | The same run |
| Trunk bytes for each match-second | 10,400 to 10,700 | The first row's runs |

It passed its first trial on its first run. That was not expected, and the likely reason is that the design came with a
table of rules that had already failed in a model. None of what the simulator later found in it broke promises 1 to 4;
it was all about getting play going again.

**Why the gain over it is small on sockets.** The logic's own cost halved (`touching-a-match-once.md`), but the kernel's
UDP path is 60 to 70% of a relay's time, and nothing in a socket relay changes that.
