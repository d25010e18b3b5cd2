# Placing matches on stale loads

**Problem.** Any of 1,000 relays places matches, on loads that are 100 ms old for neighbours and seconds old for the
rest. One site has five times the mean load, and losing it must topple nobody. `mesh_scale launch` rehearses that with
the real control planes and mock matches. "Busiest" below is the most that any relay's thread was asked to do after the
site died; over 100% it would be toppled.

## Weighted choice against the idlest relay

The plain rules (take the relay with the most room, learn of deaths only by one's own probes) are commit 5dbe676, and
its parent has the weighted ones. Both at 408 relays and 9,600 matches, 120 to a thread:

| | Plain | Weighted, with news |
|---|---|---|
| Most led by a hot relay, over their mean | 3.06 | 1.37 |
| Busiest before the failure | 90% | 60% |
| Busiest after it | 219% | 104% |
| Until every relay knows | 5.5 s | 1.7 s |

Weighted choice won, but 104% was still a toppled relay.

## Getting under 100%

I guessed that the takeover was what overloaded the heirs. A timeline of one heir showed otherwise: the takeover brought
it to 80%, as planned, and *replacement standbys* took it to 99% half a second later. Every group that had a seat on
the dead site chose a new one in the same instant, on the same view.

| Step | Busiest, 102 relays | 204 relays |
|---|---|---|
| First version: reserve 0.7 of each inherited match; heirs by idle time | 102 to 103% | |
| Reserve the whole match, for its new standby; heirs by spare | 97 to 98% | |
| Move standbys off a relay with no spare (helps only afterwards) | 96 to 99% | |
| The penalty for crowding rises by degrees | 81 to 90% | 89 to 104% |
| Heirs by the relay's spare, not its site's (no gain that three seeds could show; kept, as it is the relay that pays) | | 89 to 110% |
| Each match reckons with a random part of the crowd | | 81% on four seeds |

The last step needs no messages. A relay knows how many seats the dead relays held. Each match subtracts a random
fraction of that from a candidate's spare, so the share of matches that still find it roomy is about the share that it
can take. Without it the one neighbour whose last report was good went from 129 standbys to 274 in 100 ms.

## What only showed at 1,000 relays

With 120,000 matches the first version reached 114%. With all of the above it reached **128%**, which I had not
expected: the small runs had hidden something. There, nearly every relay nearby is a neighbour. With 20 relays to a site
most are not, and were probed every 12 s, so they still looked empty when they were full. Probing them all faster would
have spent the budget. Instead each beacon passes on the loads of eight relays of its sender's site, ordered by the
clock of the relay that they describe. That adds about 120 bytes to a beacon and no datagram. The busiest relay then
reached 78% and 82% on two seeds, and the 268 needless spills went too.

## The rare peak

Two early launches had peaked at 100 and 116%, so the rehearsal now names its busiest relay. In 12 fresh seeds, six on either
side of 16b3cc2, none passed 100%: they peaked at 82 to 96%. Eleven were a Paris relay that inherited 270 to 390 matches.
In seed 206 a Madrid relay went from no standbys to 1,804, and to 92%.

Reckoning with the crowd makes a relay's penalty steep in its spare. For the matches in that range, only the idlest relay
of a site was within 10% of the least spread, and it was the same one for all. Now the tolerance chooses the site, and all
its relays share the draw. Seeds 201 to 206 went from 85, 86, 87, 89, 86 and 92% to 85, 86, 86, 85, 86 and 90%.
That this herd made the two early peaks is a guess. The 96% (seed 101) was of the other kind: 389 first heirs on one relay,
which I put down to stale loads in the surge.

That was wrong. Squaring the weight of spare in the heirs' draw left the busiest relay's count exactly as it was, in four seeds of four,
because the mock never made that draw. It ranked the standbys only when one left, so the first that it had seated stayed first heir. A real
group ranks them whenever a seat is added. With the mock doing the same:

| Busiest relay after the failure | Before | After | After, with the weight squared |
|---|---|---|---|
| 204 relays and 24,000 matches, seeds 1 to 4 | 81, 79, 79, 78% | 76, 76, 79, 76% | 74, 76, 74, 75% |
| 1,000 relays, seed 101, which no longer gave 96% | 88% | 80% | |
| 1,000 relays, seeds 201 to 206 | 85 to 90% | 80 to 83% | |

The placer was not changed. Two points did not seem worth a draw that herds more on a stale load. The earlier rows of this file that
concern heirs were measured on the faulty mock.

## What a match costs

Busy time over matches is noise on an idle thread: 1% of error on 14 idle threads would make a match look like 7% of
one. Blending in a guess with the weight of ten matches a thread cured that, but made heavy games look 12% cheap, and
the rehearsal went to 111%. Now the guess stands only while the measurement, give or take 2% of a thread, agrees with
it.

A relay that has just restarted has no measurement, and would offer room for 400 matches where 100 fit. The sender knows
what its own matches cost, so it rations by that.

### Matches that wait for their players

A match is cheap until its players arrive. At first each counted as new, and so at the guess, for about ten seconds after its birth.
That was wrong both ways. On a fast machine with AF_XDP a relay refused 78 to 91 matches of a ramp to 900 while its core was 43% busy,
because the guess is three times their cost. And players who load a map for 40 s outlast the ten: in the mock mesh the relays then took
2.2 to 2.7 times what they could run.

Shards now report how many of their seats' players have never joined. The most that a match can cost is the measured work over the
*joined* matches alone, and the least is the same work over all of them. The guess stands between the two. There is no fading to tune, and
both cases are tests. A longer fade would have cured the second and worsened the first.

## Flapping

- Shedding first went to the first heir. That was sometimes not the next best site, so the match moved twice.
- On a starved machine `world.toml` showed some 50 handoffs a second with no fault: relays were full one moment and had
  room the next. A relay seen pressed now gets no running match for 5 s.
- A match waited 5 s for a better site that had gone down. In a 7 s outage of London, 50 of 200 matches then moved from
  Frankfurt to Amsterdam, only to move again seconds later. It now waits 30 s.
- I built a flag for "my players have stopped reaching me", to hold matches away from such a relay. It was a guess from
  counters, and needless: a handoff already waits until the players have links to the successor. Removed in d68e86f.

## Probing

Probing all of 1,000 relays often enough to see a death in 300 ms is 10,000 probes a second. Twelve neighbours and a
slow round of the rest is 200, whatever the size. That took 1.2% of a core in a real mesh of 48, too near the 2% allowed
once a larger mesh's tables are added; eight neighbours and half the round, 120 in all, took 0.7%. News in the beacons
then makes a death known everywhere, but only as a hint to probe, so one relay's bad link never marks another down
across the mesh.

## Evening out a surge

In `burst.toml` Frankfurt ends up 67 to 78% busy while Amsterdam is at 37 to 45%, and on a Zen 3 machine frames begin to be
late from about 65%. Admission cannot fix that: a surge is admitted before its cost shows, and spilling early would break the
limit on regret. So 42ba5ed moved running matches, from 62% busy, to a site under 54% that costs their worst player at most 10 ms.

| Three runs each, in turn | Frames on time, worst relay | Handoffs |
|---|---|---|
| Without | 97.9, 91.3, 94.8% | 0, 43, 27 |
| With | 89.2, 98.7, 99.2% | 52, 168, 176 |

The host took the most CPU from the machine during the runs that did worst, so the difference is not clear, and none reached 99.9%.
At 5% of matches each half second, the moves take longer than the limit allows for late frames. They also cost players lag for
the rest of the match, to save an occasional 4 ms, and the lower threshold would keep matches from returning to a busy best site.
It was taken out.

## Herds, and peers that multiply

[Cells](cells.md) have since replaced these penalties, and the reckoning with a crowd above.

On real fleets a relay that a pause had emptied drew four times the mean of standbys, and threads slowly gained peers until a region's links filled
([launch.md](launch.md)). The mock mesh had shown neither, because its hosts were steady and its matches never ended. `tests/control/herd_test.cpp` gives 48 relays at eight
close sites hosts that take up to two fifths of their speed, and matches that are replaced. A relay's peers then went from 6 to 33 in 15 s, with no fault.

I had expected stale views to be the cause of both. They were the smaller part. A match whose partner had less to spare than a mate went to *any* relay of
that site, and stayed for life. And a standby takes so little CPU that thousands fit on an emptied relay, which was the only one with spare.

| One run each, pausing a relay and then killing a site | Peers at the end: mean, most | Most standbys on a relay, over the mean |
|---|---|---|
| Before | 33, 38 | 2.50 |
| Two partners on a site, and a penalty for more seats than the neighbours have; heirs may be sought anywhere | 21, 34 | 1.93 |
| Heirs among those two as well | 13, 25 | 1.69 |
| And a handoff goes to the partner (kept) | 12, 24 | 1.65 |

With no fault the mean is now 8. In `mesh_scale launch` the busiest relay after the failure fell from 68 and 70% to 63 and 64% with 204 relays, and from 75 to 67% with
408 that were fuller. It has not been run with 1,000, nor on real machines.

- Penalties alone did not bound the peers. At 70 ms for each relay passed over, a region that had lost a site still came to 21 a relay.
- The second partner must cost more than a lack of spare does. At 20 ms the mean was 21, and at 45 it was 12.
- The penalty for a herd must be less than that for having no time at all, or a fleet of unequal machines would fill its slowest. It is measured against the nearest
  sites, since central ones rightly hold twice the standbys of the rim.
- A relay that refuses seats would know its count exactly. It was not built: a group that all its candidates refuse waits 1.2 s with a seat short.

**What is left.** Groups miss a seat before any view shows its relay to be down, so one relay's standbys still fall on a few. On a map of Europe that took a central relay to 1.9 times
the mean of seats, where its neighbours had 1.5 (before: 1.75 after the pause, and 2.1 after the site's loss). Splitting them between both partners once the view knew changed nothing
but the peers. Admission also counts a whole site's room, of which a relay now reaches only its partners'.
