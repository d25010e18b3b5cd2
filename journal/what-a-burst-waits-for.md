# What a burst waits for, and which refusals are true

**Problem.** `burst.toml` asks for 2,000 matches on top of 200. The goal is no refusal, and starts within 1 s at p99. **Both are missed, and nothing was changed.** This entry says which part is waiting, and which is want of room.

**Method.** [A throwaway build](tried/trace-the-books.patch) wrote down each creation, and ten times a second why a relay was making offers wait. Its limit was 82%, which does not change how far the neighbours of a large site are booked.

## At full size

One run each, on a 32-core EPYC virtual machine that also ran the bots.

| | Admitted in 0.3, 1, 2, 3 and 5 s | Refused | Starts, p50 and p99 | A match's price | On time |
|---|---|---|---|---|---|
| Sockets | 275, 795, 956, 1,042, 1,103 | 835 | 1.5, 4.8 s | 0.70 to 0.73% | 99.93% |
| `card` | 273, 803, 963, 1,236, 1,491 | 441 | 1.0, 7.8 s | 0.76, falling to 0.55% | 99.94% |

A third run, on a veth, was void with 23% taken by the host. It refused 1,504, had 30% on time, and read back 926 results of 992, with no violation. Its record could not be kept.

- **The refusals are true.** The 12 threads outside London can play 2,200 matches only if each costs 0.53% of a thread with its standbys. The mesh did 119 and 132 matches a busy core, which is 0.84 and 0.76%.
- **In the first second, offers wait for the link's probe:** in 38 samples of 41, and 31 of 35. I had expected the waves. A relay admits nothing past what its link has been shown to carry, and a probe doubles that every 175 ms.
- **After that they wait for the waves,** with a reserve that is nearly used up. Room then comes only as the price falls.
- A birth itself takes 90 ms, and 126 at p99.

## At a quarter of the size

Six relays of one thread, and their bots, on four cores of a Xeon. They had 50 matches, and an over-asked ramp of 12 s filled them to 500 and 544.

| The burst | Refused | Starts at p99, ms | The same with shorter doubt |
|---|---|---|---|
| 150 | 0 | 180, 153 | 181, 173 |
| 220 | 0 | 216, 236 | 211, 207 |
| 280 | 0 | 1,033, 1,031, 653 | 978, 896, 742 |
| 330 | 0 | 2,890, 3,154, 2,830, 1,864 | 3,097, 2,289 |
| 400 | 0 | 1,524, 2,345 | |
| 2,000 | 1,539, 1,583 | 4,784, 5,299 | |

So a burst that takes half of the room starts in a quarter of a second, one of three fifths in about a second, and a larger one that fits in 1.5 to 3 s. No burst that fitted was refused.
The largest left the mesh with 511 and 467 matches. Against the ramps, at most 5% of its refusals come of the burst itself, whose births raise the price by up to a fifth for some seconds.

**Tried and not kept: shorter doubt.** A new match counts twice for a while, in the books and as doubt. I dropped its doubt to a fifth after 350 ms, when beacons should show it. That gained nothing beyond the runs' spread, since the probe and the price take over.
It would also be unsafe in a large mesh, whose beacons are older.

**A refusal's time is not what limits this.** Over a burst of 2,000, all API threads together took 0.5 s and all control threads 1.0 s, against 12 s for the matches' threads.

**What would help** is a cheaper match, or a link whose rate is proven before the burst. More threads outside London would end this scenario's refusals.
