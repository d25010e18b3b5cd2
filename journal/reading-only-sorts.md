# What made a full house late after a kill

**Problem.** [Survivors with a quarter of a core to spare](limits-that-hold.md) were late for over 0.1% of their frames (F1582), and Crates was late at any limit (F1580). The guess was that matches which are short of a seat yield too readily.
That was wrong: their late frames fall in the second that the service level leaves out. **The frames that counted belonged to matches that the kill had not touched.**

**Method.** [A throwaway build](tried/trace-every-turn.patch) wrote each turn's parts, and each frame that was put off or left late, to a mapped file. Two full houses ran side by side on a quiet 32-core EPYC, untrained.
They were booked 8 to 10 points above the old limits, so that each fault would show. The host took nothing in any run. A frame that is put off and then made late is two *events*.

## Five causes

| Cause | How it showed | Cure |
|---|---|---|
| **Long readings.** A tick cannot run until all that came before it has been read | Reading takes 7% of a thread on AF_XDP. From 0.1 to 0.3 s after the kill it took up to 49%, and from 0.5 to 0.9 s up to 60%, in stretches of 5 to 10 ms. Every inbox of a standby, a new authority or a group that changes its seats was closed, so each datagram was opened, judged and answered on the spot, and cold | Reading only sorts. What is for a seat always goes in its inbox, and what cannot wait for a tick is opened after the due ones, a match at a time |
| **Keepalives in step** | Spells of 25 to 340 ms, about 5.5 and 10.6 s after the kill, in most runs. A new Route has each player ask all three seats, and each then waited exactly 5 s. I had taken these spells for the machine's | A client's first keepalive after a new Route comes 1.5 to 5 s later, by its connection's id. Clients of 0.7 stay in step |
| **Long batches** (F1580) | Frames that lingered overstayed, and the first frames of a batch waited for its last steps | A batch ends when its steps come to 0.2 ms, which a light game's hardly do. Before any hand-over, the frames that could not linger through it are sent. The rule for heavy matches while frames linger is gone |
| **The table of descriptors** (F1730) | Two runs of two with Crates stood still for 43.3 and 43.4 ms amid reading a trunk, as new seats opened their processes. The kernel doubles that table under an RCU grace period | It is grown at the start. No such stall came in the eight runs since. The cause is inferred from that, and was not traced in the kernel |
| **The machine** | Spells of 0.05 to 0.6 s in which the same work takes more than the whole core, at no fixed time, once in both houses together | None. These set the limit now |

The earlier cure for F1580 ended a batch by a match's whole cost, and so also cut the batches of the simulator's coarse matches, which are dear in packets and pay for every hand-over. That is probably why it failed there. This one counts only the time at the game host.

## Each change by itself

Events in the first second, of untouched matches, on the worst survivor. Brawl on AF_XDP, booked to 86%. Each figure is one run, and runs of one build differ severalfold.

| | Events | Gap at p99, ms |
|---|---|---|
| As it was | 461 | 256 |
| Yielding matches keep their whole deadline, and go on after the next beat's others | 1,310; 417 with shorter lingering | 248; 305 |
| And greetings wait for spare time | 1,187 | 341 |
| Reading only sorts once it has taken 0.3 ms | 325 | 350 |
| With the new yielding | 513; 311 | 283; 252 |
| Reading always only sorts, and overdue work ends 0.3 ms into a beat, not 1 | About 20; 390 | 237; 289 |
| With the new yielding | 633 while every letter was timed; 92; 0 | 256; 234; 190 |
| **As landed,** booked to 84%: also no inbox is opened for a standby's records, and new authorities yield too | 0; 0; 234 | 220; 247; 221 |

So the new yielding alone made things worse, since it lengthened turns and so readings. It was kept because with cheap reading the matches in trouble lose far fewer frames: in three of those runs none after 0.7 s.
Deferring greetings gained nothing that showed: they are 3 to 6% of the thread at the worst, and not a fifth of it.

Crates on AF_XDP, frames on time. It had 99.89 at the old limits with the old rule.

| A batch's steps | Old limits | 5 points higher | 8 points higher, with the table grown |
|---|---|---|---|
| 0.3 ms | 99.91 | 99.85, with the stall | 99.93 |
| 0.1 ms | | 99.90, with the stall | 99.92; 99.91; 99.88 |
| **0.2 ms, as landed** | | 99.94; 99.56 in a spell | 99.93; 94.97 in a spell |

Sending lingering frames before a hand-over was on in all of these, and was not measured apart. The simulator has no lingering, so no test covers it.

## Tried and not kept

- **Every keepalive on a grid of the client's own phase.** It also moved keepalives where no Route had changed, into seconds that a story of thin lines measures: 5 seeds of 12 failed, against none.
- **Opening pressing mail before the yielding matches' frames.** The gap was no better (252, 289 and 219 ms).

## Left

- **F1731.** Taking office holds the thread for 2 to 3.5 ms with Crates. With Brawl it is 0.3 to 0.5 ms, but two or three times in a takeover it is 3 to 8 ms, probably while a new child starts.
- **The gap** is 186 to 297 ms at p99, where the aim is 200. The busiest heir is saturated from 0.1 to 0.3 s, and a fifth of that goes on trunks, with the inputs that the other standby passes on.
- **A new seat costs as much as before,** about 1.1 ms over all relays. No function has a twentieth of that, but for the hashing and packing libraries. Packing a snapshot takes 0.1 ms, and adopting it 0.07.
- **A refusal costs about 0.27 ms,** by a profile of 490 a second: over half in the API's thread, and no function above 3%. Only refusing before the body is parsed would make it several times cheaper,
  and a request that is invalid, pinned, limited to sites or a repeat must not get that answer. It was not built. Nor were admission's waves changed.

## The limits stay at 76, 70 and 60%

The landed form, booked higher. Each entry is a run's matches a paid core and % on time. *Spell* marks a miss that was a spell of the machine. That machine was a tenth slower than the one before, and had more spells.

| Points higher | Sockets | AF_XDP | Crates |
|---|---|---|---|
| 5 | 91 99.99; 88 96.42, spell | 136 99.95; 130 99.87, spell; 142 95.81, spell | 33 99.94; 33 99.56, spell |
| 8 | 94 99.94; 95 97.28, spell; 91 95.59, spell | 138 99.94; 144 99.89; 144 99.35, spell | 36 99.93; 31 94.97, spell |
| 11 | | 151 99.68 | |

Six of sixteen held. Of the eight that had no spell, six held, and the other two missed in the first second. By the matches of a paid and a busy core, survivors at 8 points more used 74 to 83% of their cores, the kernel's receiving included.
The old limits were not run on that machine. They were on the next, at 2159108d, which also has other work on the tick and on trunks. Each pair ran side by side, and the host took 0.4% at most. Bold runs missed.

| | As they are | 6 points higher, and 5 for Crates |
|---|---|---|
| Sockets | **94 99.79**; 86 99.98; 96 99.95 | 100 99.99; 93 99.98; **100 99.83** |
| AF_XDP | **130 99.88**; 144 99.97; **147 99.83** | 140 99.95; 146 99.97; 154 99.96 |
| Crates | 31 99.94; 31 99.90 | 34 99.96; 33 99.90 |

The higher limits admitted 2 to 8% more, and held in seven runs of eight against five. So between those limits, misses do not follow the limit, and 82, 75 and 65% are the next to try for good.
Two of the misses were still in the first second, with readings of up to 6.7 ms, so F1582 is rarer and not gone. The gap at p99 was 157 to 306 ms.

## Stories that the change redrew

Seeds that miss, before and after. Each failed on its own seed, and is now judged over several.

| Story | Before | After |
|---|---|---|
| `Overload.ATakeoverDoesNotToppleItsHeirs`: a gap over 1 s | 5 of 64 | 3 of 64 |
| `Links.ANarrowedLinkCostsEveryMatchSomeFrames...` | 1 of 12 | 0 of 12 |
| `Resuming.K21FramesGoByTheOtherEntry...` | 18 of 32 | 19 of 32 |
| `Collapse.NorWhereTheExcessIsDropped` (F1732) | 8 of 12 | 8 of 12 |
| `BadLines.FullMatchesTakeTurns...`: a wait over 2 s | 2 of 96 | 6 of 96, which may be a real loss |
| `Bursts.F630MatchesThatEndAtOnce...`: not all saved in 6 s; takeovers (F1734) | 16 and 2 of 64 | 16 and 3 of 64 |
| `Trouble.AnAuthorityWhoseShallowLine...`: a player with no frames (F1733) | 3 of 524 | 2 of 524 |
