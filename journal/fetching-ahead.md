# Fetching the next match during this one

**Problem.** With the inbox in place ([touching a match once](touching-a-match-once.md)) a loaded relay still spent 25 to 30 µs
of user time on each match and tick, on a Zen 3 EPYC. The same logic takes 9 to 11 µs with a few matches. Callgrind counted
71,000 instructions and about 600 cache lines, so most of the rest was waiting for memory, although each tick began by
prefetching its match.

Three things were wrong with that prefetch.

- It asked for some 400 lines at once. An Intel core waits (5.7 µs of a profile was the prefetch instructions themselves).
  On the AMD core the first loads from each link still missed, at 2.0 and 1.3 µs a tick, so it seems to drop what it has no room for.
- It had to chase pointers to learn the addresses: room, seat, authority, vectors, links.
- It fetched the wrong part of each cipher key on any processor without 512-bit AES, and the wrong verdicts everywhere. The
  table of verdicts was laid out on the belief that players' sequence numbers advance in step. They do, but from different starts.

These virtual machines make it worse. A pointer chase over 4,096 lines took 5 ns a step when they were adjacent and 16 ns when each
had a page to itself, *inside one huge page*: the host maps in small pages, so the guest's huge ones do not spare the TLB.

**Chosen.** At the end of its turn, while it is warm, a seat writes down the stretches of memory that its next turn will touch
(`base/footprint.h`). The shard lines up the seats that are due, and during one's turn fetches the next one's footprint, 16 lines
each time that a datagram is opened or sealed. Nothing is chased, and a stale address costs only a useless fetch. With it:

- Datagrams are sorted into inboxes a batch at a time, in three passes that each fetch for the next.
- Verdicts are not stored while a player's inputs are on time and for consecutive ticks. They follow from where the streak began.

Three one-thread relays on AF_XDP, 600 matches, Zen 3; three runs each, in turn. The kernel's receiving thread is left out.

| | Matches per core | User µs for each match and tick |
|---|---|---|
| Before (0d9492a) | 385, 385, 389 | 25.1, 25.1, 25.3 |
| After (daa6ae8) | 405, 446, 462 | 19.6, 20.9, 22.5 |

**What made no difference**, by `tidewater-logic-cost` on a busy Xeon (µs; six runs each, side by side):

| | Range |
|---|---|
| Before | 13.9–15.7 |
| As chosen | 12.5–13.6 |
| Fetching into the first-level cache | 12.7–13.7 |
| 8 lines at a time | 12.4–13.9 |
| Without the compiler's vectorising of straight code, which causes failed store forwards | 12.5–13.3 |
| Link-time optimisation | 12.4–13.6 |
| That, guided by a profile (three runs, beside 12.6–13.3 as chosen) | 12.5–13.5 |

The guess was that a profile-guided build would give 10 to 15%, since the profile is flat and full of small calls. It gave nothing:
the time is in loads, not in instructions. So the build has neither.

**Not built.**

- *An arena for each match*, to touch about 10 pages where it touches 35. Every container would need an allocator.
- *Hashing only the last state of a standby's batch*, for 0.3 µs. A difference that heals within 16 ticks could still have changed an event.
- *Deltas from the union of each frame's changes*, so that old views are never read, for about 0.7 µs. It costs players bytes.

## The wrong cache, on a Zen 5

A profile on a Zen 5 still had `open_up` and the cipher waiting on lines of a link that were in the footprint. My guesses were that
the footprint overflowed (it has 76 stretches of 95), that too much was left for the last burst (37 lines of 438), and that a
prefetch which misses the TLB is dropped (a small test said no). Timing single loads just before their use showed that two or three
lines of each link cost a whole miss, 200 to 330 cycles of the time stamp counter against 55, although they had been asked for.

Runs of the benchmark differed by more than any change, so the relay was made to switch between variants every 50 ms and to add up
its busy time for each. Two equal variants then agree within 3%. Busy time for each datagram, against the first row, on three relays
of 300 matches over veth:

| Variant | | | |
|---|---|---|---|
| `prefetcht1`, as it was | 1.00 | 1.00 | 1.00 |
| No fetching of footprints | 1.24 | 1.30 | 1.45 |
| The whole footprint asked for again as its turn begins | 0.91 | 0.96 | 1.01 |
| 10 lines at a time | 0.97 | 1.00 | 1.07 |
| 20 lines at a time | 1.00 | 1.03 | 1.06 |
| `prefetchw` | 0.66 | 0.70 | 0.78 |
| **`prefetcht0`** | **0.65** | **0.71** | **0.75** |

With `prefetcht0`, asking again and sips of 10 to 28 lines made no difference. Why this core loses what it fetches into the second
level is not known. The same change had done nothing on the Xeon (above), and it does nothing on a Zen 3: 473 matches a core (455 to
516) against 465 (418 to 493), three runs each in turn. So a row of "no difference" holds only for the processor that it was run on.

Filling each beat to 150 µs instead of 600 before using the next, to exchange more frames, gave 785 and 791 matches a core against
759 and 783. At 350 matches every beat is in use either way, so that is noise, and nothing was changed.

## After the controllers

With a congestion controller for each player, a match's footprint is about 485 lines in 81 stretches: 170 of links and keys, 80 of views, 58 of states and 48 of the
players' streams, of which the limit of 2 KiB on a stretch cuts off a third. Raising that limit to 4 KiB, with room for 127 stretches and sips of 20 lines, changed
nothing: 14.5, 14.9 and 13.8 µs against 20.1, 14.9 and 13.6 by `tidewater-logic-cost`, side by side on a busy Zen 5. It was left out. Before the controllers
a match's tick took 72,000 instructions, as in 0.2.1, and no function of ours had over 3% of them. A quarter of the logic's time is spent waiting in the prefetches themselves, so what is left
is to touch fewer lines. Packing each key's counters into its link would save about 30, and a wheel in place of the agenda's heap about 3% of the logic's time. Neither was built.
