# A tick, by the instructions at which it stands still

**Problem.** A match's tick took 34.7 µs outside the kernel, in the match threads and the games' processes, and the goal was 0.6 of 0.7.0's 37.8. **It is missed again:** see [Together](#together).
Earlier searches sorted profiles by function and found them flat. This one sorted them by instruction, and found a few places where the core did nothing for hundreds of cycles.

**Method.** Three real relays on AF_XDP, on a crowded Sapphire Rapids virtual machine. One led 150 matches of Skyline Brawl on a core of its own, with the players of a full house, and the two standbys shared another.
That is about 40% of a core: the bots of a fuller relay did not fit the two cores that were left. `perf record -e cpu-clock -F 20000` sampled 11 s. The builds were not trained.

Runs differed by a quarter as the neighbours came and went. So for small changes **the relay was made to choose a variant at random for each beat,** and to add up the time of its due turns, the child's steps included.
Variants in one such run agree to about 0.5%, and a build cycle tests eight of them ([patch](tried/variants-of-fetching-by-the-beat.patch)).

## Where it went

Nanoseconds for one match's tick over its three seats, at 71acd346, beside the instructions that `lab/logic_cost/check` counts.

| Part | ns | Instructions | What a flat tick does without |
|---|---|---|---|
| Waiting in prefetches, in the shard | 3,740 | 5,500 | About 500 lines for each match: 145 of links and keys, 105 of views, 70 of rows, 59 of `Authority` |
| Ten inputs, from the batch to the ledger | 2,980 | 14,000 | Acknowledgements and a controller, repeated inputs, a copy kept for a step-down, the log's coding |
| Ten frames and 3.6 deltas | 2,770 | 14,000 | A baseline for each player, verdicts, leads and events |
| The log and trunks: 1.5 appends and 1.5 answers | 2,110 | 8,000 | All of it |
| The cipher, 21 times | 1,820 | 10,500 | It has one of its own |
| Packet headers, rings and checksums | 1,570 | | |
| Two standbys' ledgers | 1,340 | 4,500 | All of it |
| Writing jobs and taking answers | 1,290 | 4,500 | All of it |
| Scheduler, footprints and census | 1,180 | 4,000 | All of it |
| Referee and duties | 1,000 | 3,500 | |
| Copies; clocks; hashes; allocation; the rest | 980; 520; 420; 310; 910 | 3,000 | |
| **The match threads** | **22,950** | | |
| The child's own code | 3,080 | 7,000 | All of it |
| The game's three steps and its view | 1,470 | 10,000 | Two of the steps |
| Its hashes; prefetches; copies; clocks | 1,070; 710; 620; 220 | 2,200 | |
| **The children** | **7,170** | | |

The instructions are rough sums from callgrind's tree. By line of source they are as flat as by function: the dearest line of `send_frame` has 34 of its 580, and it is a subtraction of two ordinals.
Inputs and frames run at about two instructions a cycle, so a thousand instructions fewer are worth 0.15 µs, or half a percent.

## What was changed

| Change | By itself |
|---|---|
| **The wide registers are cleared after a hash** (35b7165c). The second dearest instruction of all was a `pxor`, with 730 ns. Debian's xxHash returns with AVX-512 state in use, and an Intel core pays for that at the next SSE instruction | 1.5 to 2 µs on Intel, from two profiles. A profile of Zen 4 relays shows no such place |
| **A child fetches one state, not three.** 84% of an authority's steps are made in place, and the footprint still named the oldest state and a spare one | Its prefetches fell from 710 ns to 420 |
| **A tick's inputs are read from the job,** and not copied and then masked in place, which waited for the copy's stores | `TickReader::read` fell from 705 ns to 225. Part of that may have been the registers |
| One hash for a parcel, where there were two | Not measured alone |
| **Sips of 8 lines from a flat list,** at three times as many places | An authority's turn took 0.96 to 0.97 |
| A light game's match is not fetched again after its steps | 0.99 |
| The footprint itself, 29 lines, comes in sips too | 0.995 and 0.987, in two runs |
| The list is written two lines to a store, and a record is read from the log directly | 92,100 instructions became 89,700, where the day began with 90,700. `tidewater-logic-cost` took 0.993 |
| **The child fetches its next job in such sips,** and not all jobs on waking | 0.987 and 0.996, in two runs |
| **The state for a replica's copy comes with its tick's job.** Every 64th record woke the child for that state alone | Trips to the child fell from 0.074 to 0.061 a tick, at 150 matches a thread. Not timed |

## Why fetching ahead had hidden nothing

[One row for each player](one-row-for-each-player.md) asked why time that was taken out between two sips turned up in the sips. A core has 16 misses in flight, and a sip was 24 lines or more, since it ended only with a whole stretch.
So every sip waited for one whole miss, about 120 ns, however much work lay before it. Twelve sips made the 1.4 µs that one prefetch instruction showed. Fetching each match all at once was only 2% slower.

Smaller sips had been tried before, and again here, and lost: walking the stretches line by line cost more than it hid. They pay once the stretches are first written out as a flat list of lines, eight at a time, so that a sip is eight loads with no branch.

| Lines in a sip, at the old places and at the new | An authority's turn, ns, in two runs | |
|---|---|---|
| As it was: 24 or more, and none | 22,424 | 29,089 |
| As it was, with no second fetch after the steps | 22,204 | |
| A flat list; none and none | | 29,658 |
| 24 and none | 22,372 | |
| 12 and 12 | 21,652 | |
| **8 and 8** | **21,398** | **28,286** |
| 8 and 8, with the second fetch | | 28,555 |
| 4 and 8; 8 and 4; 12 and 8 | | 27,949; 28,189; 28,226 |
| Into the second-level cache: 12 and 12; 8 and 8 | 21,167 | 28,133 |

The last row is not taken, since it [cost a Zen 5 a third](fetching-ahead.md). Fetching links, rows or rings a second time after the steps gained 2% at best and lost up to 6%, on a saturated machine. More sips among the frames and acknowledgements gained nothing.
A game whose tick takes over 100 µs still has its whole match fetched again. That was kept on the guess that its steps empty the cache, and was not measured.

**A wrong guess** was that the sips waited for page walks. A bare loop fetched 512 lines from 64 pages as fast as from 8, so this host backs its guests with huge pages.

## Together

On the Intel machine `tidewater-logic-cost --matches 150`, with 71acd346 at once on each of three cores, took 0.897, 0.900 and 0.898 of its time. Over half of that gain is the wide registers.

**On AMD only the children gained.** These are trained builds of 71acd346 and 69b7f7da on a quiet 32-core EPYC virtual machine, by `tidewater-lab compare --medium veth --rounds 2`, three times at each load. No round was void or broke a promise. µs a tick:

| | Match threads | Games' processes | Kernel | Other threads | All | Each comparison's ratio |
|---|---|---|---|---|---|---|
| 60 matches a relay, before | 31.0 | 9.9 | 32.0 | 6.3 | 79.3 | |
| After | 30.8 | 8.3 | 31.6 | 6.3 | 77.0 | 0.965, 0.974, 0.975 |
| 100, before | 27.4 | 8.4 | 25.2 | 4.2 | 65.2 | |
| After | 27.7 | 7.0 | 25.0 | 4.2 | 63.9 | 0.968, 0.978, 0.994 |

So the children take 0.83 of their time, and the two parts outside the kernel together 0.96 to 0.97. **The match threads did not move.** The later build also has the day's new work for each player, the fair window and the measures of lag. Frames take about 600 instructions more since those.
That may have used up a gain of the small sips, or they may gain nothing on this core. The comparison cannot tell, and they could even lose a little. Choosing the variant by the beat, on an EPYC, would settle it in one run.

## Not built

These are estimates from the table above.

| Idea | Might save | Why not |
|---|---|---|
| Only the first heir replays | 2 µs | The second seat would no longer notice a diverging game, and `checked` would rest on testimony that must outlive the first heir. That changes promises |
| AES-GCM of our own, four datagrams at a time, with short keys | 1.5 µs | The cipher stays the library's |
| A second path for the commonest input and frame | 0.7 µs | It is the second copy of the rules that rows were built to avoid |
| Frames' views shared with the history | 0.2 µs | The ring would have to count references, and players who are held back have views of their own |
| Events written from the ledger, without a batch of copies | 0.2 µs | The tail of a frame would need a second description on the wire |
| No UDP checksum over IPv4 | 0.3 µs | Translators to IPv6 may drop such datagrams |
| Two fewer readings of the clock, a standby's bookmark used again, fewer copies of uncommitted inputs | 0.1 µs each | Each is under half a percent |

Deltas are already made once for each baseline, and more matches cannot share a hand-over without frames leaving later: a beat's 19 matches mostly have one between them.
