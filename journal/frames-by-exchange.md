# Sending frames in the buffers of arriving packets

## The problem

Without zero-copy, AF_XDP builds a socket buffer for each packet that it sends. That was 16 of the 60 µs in a match's tick on
an EPYC, spread over thirty kernel functions, so there was nothing to tune. Two ways of making XDP frames from a system call
had failed ([packet-io.md](packet-io.md)): each still has to get memory for every packet.

## The design

The driver already holds a warm buffer for each packet that it receives, `XDP_TX` sends one back for almost nothing, and a
relay receives as many packets as it sends. So frames wait in a ring of *berths* that is shared with the XDP program. For each
arriving datagram the program copies it into the first waiting berth, copies that berth's frame over it, and transmits.
With no frame waiting, the datagram goes to the AF_XDP socket as before, so the deep ring still rides out a stall.

| Question | Answer |
|---|---|
| If nothing arrives? | The shard recalls what is left at its next beat. It takes berths from the newest back while the program takes them from the oldest on, each by compare-and-swap |
| The lease? | The program checks it, so the check is later than it was |
| Order of arrival? | The two sources are merged by time. Within one poll, an exchanged datagram can still show microseconds before an earlier one. A first test demanded more, and failed |
| Is a late frame still counted? | The program stamps each exchange, and a beat's frames are judged by the last to leave. Judging at the flush would have hidden up to 2 ms |
| A driver that cannot transmit? | It drops in silence, as a veth does whose peer does not poll. So the kernel is asked, and asked again every two seconds |

## What it gave

At 980b143, on a quiet EPYC (Zen 3), two benchmarks at once on half the cores each, then swapped:

| Matches per core | Without | With |
|---|---|---|
| Tidewater, 200 matches a relay | 311, 307 | 386, 404 |
| The floor, 300 | 613, 664 | 858, 914 |

That is 11.7 µs. Of the packets that arrived, 83% were exchanged. The rest came while no frame was waiting, or were too big.

## What it costs

- **Time.** A frame leaves up to 2.1 ms after its tick was due, where the last of a beat left after about 1.3. A stall now makes
  frames late if it is over 1.9 ms, not 2.7. So a shard with under about forty matches does not wait at all.
- **Drops that we cannot count.** `XDP_TX` has no way to report a full ring. A veth's holds 256 and is emptied by a thread:
  none were lost at 200 matches a relay, and 20 to 315 in 3 million at about 240. The floor lost 0.4 to 1.1%. A card empties its
  ring at line rate, but this has not run on one.
- **The shard sees less of its own cost.** More of it is now in the receiving thread, partly while the shard sleeps.

## Wrong guesses

- A third of the frames were recalled at first. The deadline was the first beat after the tick, and a tick's time rounds to a
  few nanoseconds before its own beat.
- The first version let the program have frames only at each flush, so arrivals in a turn's first 250 µs found none.

## Dearer just when it fell behind

**Problem.** All waiting frames were taken back at the first beat after the oldest was due. A shard that was one beat behind therefore sent nothing by
exchange, and paid for a socket buffer each, which kept it behind. In a profile of a relay at 88% of frames on time, the shard's kernel time was 19% of
the relay's. Even a punctual shard lost the frames that it had made late in a beat.

| Option | Verdict |
|---|---|
| Wait for the beat after *now* | All-or-nothing recalls still take the youngest frames with the oldest, and a shard that catches up and sleeps makes them late. Not built |
| **A deadline for each flush** | Frames wait until 3.2 ms after their tick; late ones, which have nothing to lose, as long again. Before it sleeps, the thread sends those that cannot outwait the sleep |

The program and the process now both take berths from the oldest end, by compare-and-swap on one counter, and each flush is judged by when its own last frame left.
Berths also grew from 232 bytes to 296.

**Measured** at 220 matches a relay on a Zen 3, against 0.2.1 in turn, with the new receive ring too. In the one quiet pair of three, 95% of frames left by
exchange, where 83% used to, and a core did 448 matches against 397; all frames were on time, against 98.2%. In the other two the host took cores away
(27 to 381 s of waiting in the new build's runs, 4 and 208 in the old one's), and the figures were 281 and 298 against 383 and 314, which says nothing. They do show the cure:
with only 56 and 59% of frames on time, 85 and 100% still left by exchange.

**The cost** is a thinner margin for the last tenth of a beat's frames, which a stall of 0.8 ms now makes late, where it took 1.9.
