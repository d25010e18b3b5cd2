# Why one full region drained the others (F422)

**Problem.** On 256 machines the load sank from 107,000 to 72,600 after Frankfurt died, and went on sinking after its return ([holding-the-launch.md](holding-the-launch.md)).
We had guessed that matches away from home were dearer. They are, but that was the smaller cause.

## What the real runs show

| Second | Live | Led | Results saved a second: for the backend | By the relays | Packets a second from a machine outside Europe |
|---|---|---|---|---|---|
| 103 | 109,273 | 109,670 | 355 | 352 | 27,600 |
| 163, with Frankfurt dead | 101,916 | 110,914 | 387 | 411 | 31,900 |
| 203 | 89,706 | 97,717 | 399 | 645 | 33,900 |
| 263, after its return | 77,431 | 92,651 | 430 | 732 | 35,700 |

Of 537 refusals logged just before 167 s, 193 named `heirs`, 157 `entries`, 117 `cores`, 49 `bytes` and 21 `proof`. Threads were half busy because that is full: in the first try the median refusal outside Europe had 48% busy, 56% booked and 15% in reserve, of 74%.

1. **Orphans.** Relays answered "created" 107,887 times, and the backend took about 75,000 matches. It hung up after 4 s, though a creation may take 10, and asked again.
   A request went from one full relay to the next, round the world, and might wait at each. So over half of the births after the death came too late, and each held its room for a minute, until it expired.
   That kept the mesh full, and so kept the answers slow. It needs no fault to go on.
2. **Dearer matches.** In the first try the price in refusals rose from 0.43 to 0.485% of a thread outside Europe, and from 0.51 to 0.62 inside, in 80 s. If a tenth of the matches were far from home, as in the second try, one of those costs two or three local ones.
3. **Entry relays.** Outside Europe they were named by 2% of the first try's refusals, and a minute later by 63%. A fleet's players go direct only to their own machine, so every spill loads an entry relay.

## The mend

- Outside its players' region a match is a *guest*. A relay takes one only while its room is over a quarter of what it holds and reserves, which is until a region is about two thirds full.
  That goes by measured cost, so dear guests stop sooner. Beacons say so in a spare bit, and a request skips those relays unasked.
- A thread's guests may use the entry relays of three sites, which bounds its peers.
- A request waits 5 s only for a burst. A full relay whose matches come and go is always unsure of its last one or two, and waiting for that made a standing queue. For such doubt it waits 1.7 s.
- After eight refusals a request passes over relays that offer a single match. Once refused, it makes no offer after 6.5 s.

`mesh_scale turnover` gives the mock mesh turnover, a site's death from 20 to 35 s, and a backend that may hang up. These runs had a third of the launch's relays, and a quarter of its matches on each. A mean match lasts 30 s. Each row is one run.

| Of 8,900 asked for | A far match costs | Backend waits | Live at 35 s | At 55 s | Then outside Europe, of 4,200 | Orphans |
|---|---|---|---|---|---|---|
| Before | The same | 4 s | 7,591 | 7,166 | 3,607 | 1,979 |
| | Twice | 4 s | 7,401 | 6,170 | 3,127 | 1,965 |
| | Twice | 10 s | 8,119 | 8,754 | 4,088, with 170 displaced | 0 |
| All but the shorter wait | Twice | 4 s | 7,870 | 8,330 | 4,177 | 790 |
| | Twice | 10 s | 8,241 | 8,827 | 4,162 | 0 |
| **All** | Twice | 4 s | 8,223 | **8,852** | 4,180 | 0 |
| | Twice | 10 s | 8,232 | **8,836** | 4,173 | 0 |

The first row sinks with no guessed cost at all. The rule for guests alone spares the other regions, but leaves Europe with its orphans. The load is back within 5 s of the return, or 10 s for the hasty backend.
Outside Europe 66 requests were refused. The seven that we read were South Africa's, whose two sites must borrow threads.

Other loads, scaled to the launch's fleet. The real peak of 117,000 lies between 264 and 288 matches a thread.

| Asked for | A thread leads at most | Live while Frankfurt is dead | 20 s after its return |
|---|---|---|---|
| 107,520, on all 256 relays | 264 | 99,900, and none refused outside Europe | 106,700 |
| 114,000 | 264 | 102,300 | 112,700 |
| 120,000 | 288 | 109,600 | 119,400 |
| 120,000 | 264 | 104,100 | 114,600 |
| 214,000 | 264 | 104,300 | 115,800 |

## Not taken

| Option | Why not |
|---|---|
| The asking relay alone skips far relays with under a fifth to spare (`fleet-far-overflow`) | Far beacons are seconds old, and each relay offers the whole of a room that it shares. The founder must have the last word |
| Keep a fixed share of each core from guests | A relay that is limited by memory or its link would take none even when empty |
| Never wait for a small doubt | The last requests of a ramp would be refused by relays that have room. Not built |
| End a match whose backend has hung up | A client that has closed only its sending half looks the same, and would get the tickets of an ended match. `creation_id` is the cure |

## What is left

- None of this has entry relays' load in it, which the mock lacks.
- A relay books all of a game's matches at their mean cost. So guests do raise the price that a refusal quotes, though the sum is what was measured.
- Guests that are already there stay when local demand rises. The region then has a third of its room at once, and the rest as they end.
- Guests' entry sites are counted where they were founded. A takeover can bring a thread more, and so can one match whose players alone use more than three (F312).
