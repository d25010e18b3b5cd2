# Rewind storms

**Problem.** A late input means stepping the game again from its tick. If that happens on arrival, a match's cost is in
its worst players' hands.

## Once a frame, or on every arrival

Both were built (on arrival: d4e6a7e). `tidewater-logic-cost --matches 150 --seconds 6`; the authority's steps for each
tick, and the time of all three relays:

| Traffic | Once a frame | On every arrival |
|---|---|---|
| Ordinary | 1.11 steps, 12.6 µs | 1.18, 12.2 µs |
| One player with 150 ms of jitter | 1.54, 13.7 µs | 1.90, 14.1 µs |
| One player 135 ms late | 9.04, 17.1 µs | 9.97, 18.2 µs |
| Five players 135 ms late | 10.00, 19.0 µs | 23 or more (the histogram ends there), 29.6 µs |

Replaying on arrival gains nothing, since no frame leaves before the next tick anyway, and its cost has no bound.

**A wrong guess.** The jittery player was expected to be the storm, at nine steps a tick. It is 1.5. Each datagram repeats
every open input, so an input arrives with the *quickest* of the next several datagrams, and 150 ms of jitter looks like
about 30. The real storm is a player who is steadily late.

## Who waits when a core is short

`overload.toml` asks one core for about 140%. Three things keep its calm matches on time (99.98% in a trial):

1. A match that replays more than two ticks a frame, on average, is not run at its deadline. It queues behind the calm
   ones, and the shard looks at its socket and its agenda again after each 300 µs of such work.
2. Standbys' replays use the same queue. Sixteen records of an 80 µs game take 1.3 ms, and done on receipt they would
   delay the acknowledgements that other relays' gates wait for.
3. Above 90% busy the costliest matches get a frame every second or third tick. Twelve steps for three ticks is 4 a tick
   instead of 10.

A slowed match's records touch ticks before its next head's window, so the gate holds nearly all its frames for one round
trip. At first it sent the older head that the gate allowed and then the newer one at the commit, which is two frames from
a match that had been slowed to save work. It now waits for the commit.

## Pairs of records and the gate

Sending the second standby its records in pairs (see `touching-a-match-once.md`) raised gated ticks in `storm.toml` to
0.62%, nearly all at Frankfurt: an input at the very edge of the window needs a commit within one tick, and the first heir
is not always the nearest standby. A record that holds the gate now goes to every standby at once.
That left 0.49%. The rest was placement: Frankfurt is 10.7 ms from Paris and 13.5 from London, the two counted as nearly
equal, and with the relays' own waits only the first makes the next tick. A step in the cost at 13 ms brought it to 0.09%.

## Strides are chosen afresh

The first governor slowed matches under pressure and restored them, cheapest first, when there was room. A test with an
egress budget showed a two-player match left at half rate while a six-player one had more to give: the small one had been
slowed in a burst, and there was never quite room to restore it. Every stride is now chosen from nothing ten times a second.

That version had a fault of its own: it added the slowed matches' savings to a *smoothed* load, which lagged behind the relief,
so it overshot and slowed calm matches too (94% on time in `overload.toml` on a slower machine). Smoothing the demand instead
gave 100% there and 98.9% with a step of 92 µs. Never slowing a match that would save under a quarter of the mean gave 100%
for both.

## Junk

One shard leading 58 matches was sent forged Hellos, link datagrams and trunk datagrams in equal parts for ten seconds. At
100,000 a second it was 99.98% on time, and at 300,000 it was 99.93%, at about 1 µs of its time for each. Nothing was added
for this: each kind is refused before anything is allocated for it.

## A heavy game's standbys

With a step of 200 µs, 45 matches on five relays were only 98% on time, although no relay was full. A standby replayed its batch
of 16 records in one go, which is 3.2 ms, and the next beat's frames waited behind it. The slice of 300 µs was checked between
seats, never inside one. A standby now looks at the clock every four records.

| Three seeds, in turn, on a quiet EPYC | Frames on time | Matches per core |
|---|---|---|
| Before | 98.11, 98.02, 98.00% | 22.4, 22.3, 21.4 |
| After | 99.99, 100, 99.99% | 21.9, 21.5, 21.5 |
