# The console and the playable demo

## Seeing a relay other than the one that serves the page

`/v1/status` has every peer's load, but lateness, rewind depth, matches and failovers are known only to each relay.

| Option | For and against |
|---|---|
| The browser calls each relay | Needs CORS, a policy that allows 1,000 origins, and a route from the operator to each. An `api` address is often loopback or a wildcard, so the mesh file does not even say where to call. |
| The relay proxies HTTP | The same addressing problem, and it passes tokens on. |
| Put it all in the probes | Every relay pays, always, for a page that is seldom open. |
| Ask over the trunks | One message pair. They are already authenticated and always reachable. |

Only the last was built. Control messages are repeated until answered, and an idle relay drains and restarts
quickly, so a repeated drain order could hit the next run. The order therefore names the run that the first answer gave.

The activity feed could not serve for failovers: a tally for each match every 2 s fills its 131,072 entries in
under 5 minutes at 1,000 matches. Notable events now have their own 8,192.

## Size

Nothing lists the mesh's matches, so 120,000 of them are only a sum. A real relay with a mesh file of 1,000 relays at
100 sites (999 of them absent), from headless Chromium on a shared, busy machine, 30 times each:

| | Median | Most |
|---|---|---|
| `/v1/status`, 167 kB, with parsing | 6.3 ms | 7.6 ms |
| `/v1/relays/NAME`, of itself | 3.0 ms | 4.2 ms |
| Drawing the mesh page with made-up loads (2,366 elements), patching the old one | 45 ms | 61 ms |
| The same, replacing it | 49 ms | 83 ms |

So patching is hardly quicker. It stays because replacing a page four times a second drops selections, and any click
whose press and release straddle a refresh.

## Where the demo's client runs

A browser has no UDP, and the cipher library is x86 assembly, so the client cannot be compiled for the page. It runs in
the lab. Neither HTTP library in use offers WebSockets as packaged; one POST for each drawn frame, on loopback, needs no
new library, and cannot queue up stale scenes. The price is that controls are sampled at the display's rate, so taps
are latched on both sides.

## What the screenshots showed

- Every player's round trip read "0 ms". The authority logs it every 10 s, and 0 meant not yet. It now reads unknown.
- With 60 ms added each way the overlay said "Round trip 3 ms", just after a change of authority: the client's figure
  for the new path was out of date. The overlay now times inputs to their verdicts, which follows the slider in a second.
- A killed relay was charted as leading 0 matches at 0% busy, since a failed poll yields an empty status. It is now a hole.
- 99 healthy trunks hid the map. Past 12 sites, only those in trouble are drawn.
- The list of kills covered a spawn point.

## Left approximate

An exact strip of corrected ticks needs the authority to record each rewind for a page that is almost never open. The
strip uses the rise in the players' late-input counters between two refreshes, and its legend says so.
