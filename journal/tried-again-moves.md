# Trying the moves again, and what keeps a region from holding

[A match now leaves only for an heir that is better off](an-heir-that-is-better-off.md). This tries that rule on the real programs (98fe0472, beside 71acd346), and then reads the records of [the two regions](the-region-again.md) that ran it.

## The rule on real relays

Three relays led six matches from one of them, whose line was then choked for 12 s. Each figure is one run on a busy machine, and is the longest gap. No run had a violation.

| The backbone, and what else | Before | Now |
|---|---|---|
| Clean | | 0.59 s |
| The heirs' trunk lost 30% for 2 s, 2 s before | 0.74 s | 0.60 s |
| Each heir was paused for 0.4 s, 3 to 4 s before | 0.65 s | 0.65 s |
| Seven sites; both heirs lost 25% to four of them until 1 s before | | 0.19 s, by takeover |
| 2% loss | 0.77 s | 0.82 s |
| Up to 20 ms of jitter | | 0.84 s |
| 5% loss | 0.67 s | **2.2 s**, by takeover |
| Up to 30 ms of jitter, two seeds | 0.88 and 0.79 s | **1.3 and 3.5 s**, by takeover |
| That jitter, and a choke with a shallow buffer | Five of six left at once; 58 frames a second | **No handoff in 12 s; 26 and 29 frames a second** |
| That choke on a clean backbone | | 0.53 s; 59 frames a second |
| 40 heavy matches, and heirs of one thread | 1.7 s | 1.7 s |

**Steadiness is judged against a fixed 3%, so on a poor backbone nobody is steady (F1850).** The last resort needs the authority's own line to have been steady, so it is shut too. The promise's new exception covers this, but it is a step back.
I guessed that leaving a line which has lost a fifth for 1.3 s would mend it. It did not: 2.2 s with the deep buffer, and 26 and 33 frames a second with the shallow one. A deep buffer queues, and behind a shallow one the senders probably back off before they lose so much.
The next try should compare the heir with the authority, and cover the relief of a full link, which also asks for a steady heir.

The heirs of the last row took all 40 matches, so **an heir with no room is still untried on real relays**. After a site's death and return with an empty disk, all eight matches were home in 4 to 6 s, each by one handoff, also with that loss of 2% or jitter of 30 ms.

The owner's check of one gray machine passed twice with players on the network, with first waits of 798 and 926 ms. A third run was void for theft. On wires it passed on seeds 2, 3 and 4, and failed both times on seed 1, for the reason below.
The gray machine's own players had 0 to 100 waits of a second, against 173 to 186 before. Their longest was 0.9 to 13.3 s, against 7.4 to 10.0 s.

**A match that ends with one slow standby holds its last tick for a second (F1851).** `Verification` waits for every standby that is heard, up to `kAnswerPatience`, though the other has answered. The wait is 1,001 ms, and the terms allow 999. The old build showed the same 1,001 ms in one of its two runs of that seed. I inferred the cause from the match's end and the length, and did not trace it.

## What keeps a region from holding, in order of weight

The records have each machine's summary and three profiles, but only the first warning of each kind from the relays' logs. So queues and congestion windows are inferred, never seen.

### 1. The hosts are gray, and that is theirs

At half load, theft made 1,689 of 3,800 machine-seconds gray. Stalls alone added 15, and the `slow` fault 70. Five machines were gray for over 70% of the time, and two for under 7%.

Theft does not follow a machine's own work. Two machines lost over 60% in the first five seconds, with hardly a match. One of them lost nothing from about 110 s on, while it led more. The busiest two lost 2 and 7%.
In the full run the first machine lost 69% at the start, against 4% in the run before. Machines gain and lose it together, with correlations up to 0.88, as if they shared hosts. The fleet lost 29% when it was 39% busy, and 4% when it was 80% busy.
Wake-ups were counted on only three machines, once, so they cannot be ruled out as what a crowded host charges for. They do not explain which machines suffer. **Measure theft under a light load first, and replace the machines that show it**, though some turned gray only later.

### 2. Displaced matches stay displaced: the product's, made dear by the lab's wires

`remote_players_pct` counts by a match's first authority. It was 14 and 15% on the two soundest machines, 29 to 39% on most fair ones and 54 to 100% on the worst. So the other 30 points are matches that an ailing or full relay did not take at their creation.

They do not come back. Machines led 52% of their own matches all through the half run until the kill. In the full run that fell from 46 to 33%. Home is a site, and `prefer` is forgotten once the match exists.
Of the full run's handoffs into the players' site, 1,629 went to another machine there and 566 to their own. And a pause of 2 s left london-1, which was never gray, with 12 to 52 of its 330 for 90 s.
Real players could reach the other machine directly. On wires each such match costs an entry relay 59 µs a tick, and crosses two tunnels.

### 3. At full load, sound machines wait for the authority's tunnel

| The 7,988 waits of a second on sound machines | |
|---|---|
| Led from another sound machine, outside the pause and the kill | 6,417 |
| Led from a gray machine | 918 |
| Began within 3 s of the pause or the kill | 482 |
| Led from the players' own sound machine | 171 |

Only 266 in all were led from the players' own machine, which led two fifths of the matches. Bots' lapses explain 32, and only 241 had a move in them.
In 5,195 of the 6,417 the authority's machine was dropping packets, and in 716 more the players' was. Like spans of the busiest machines had drops half of the time. The mean loss was 1.4%, so a queue or a controller must make the second, and the records cannot say which.
Sound machines dropped in under 1% of the seconds with under 30,000 packets out, in 10% of those up to 40,000, and in 42% of those from 50,000 to 60,000. That is well short of the 100,000 both ways that was planned for. No machine's first refusal named its link.
The tunnel is the hosts'. That heirs fill it, and that a little loss costs a second, is the product's. **Try next: one entry relay and one authority, with bursts of 1 to 3% loss behind a queue.**

The 151 slow resumptions are 131 matches, and the longest is 6.4 s. Two machines that lost 41 and 42% to their hosts had the players of 116. After the kill every heir that I could match was elected within 0.8 s.
Of the 57 that I matched to the pause, 28 had one gray heir. The gaps of 10 s are others: takeovers at 35 to 43 s, of matches first led by one of those two machines, which no fault had yet struck.
The lab convicts a resumption even if the players' own machine is gray, which `waits` excuses. Its words "for no other" also appear for matches that did get a successor.

### 4. The bill

These are six sound machines at full load, by their relays' and bots' own clocks. They were 6.4 cores busy, led 741 matches each and played about 460.

| Part | Cores | A tick | Whose |
|---|---|---|---|
| The relay, with its games and its standbys | 2.8 | 63 µs for each match led | The product's |
| The entry relay | 0.6 | 59 µs for each match led elsewhere | The product's |
| Bots | 2.2 | 80 µs for each match played | The lab's |
| The tunnel and the rest | 0.8 | | The hosts' |

In the profiles the match threads of both relays took 2.0 cores in our code and 0.8 to 1.0 in the kernel, and games 0.4. Only 12% of relays' frames were exchanged at half load and 27% at full load, where a quiet machine has over 90%.

### 5. What is not a fault

- **55 frames a second is the fleet's mean.** At half load the six machines that were gray for under a fifth of the time, apart from the slowed one, gave their players 59.2 to 59.8. The worst gave 31. At full load sound machines gave 51 to 55.
- **The gate follows foreign matches.** A fit over sound seconds gives 2.5% for a machine's own matches and 4.6% for others', and at full load about nothing and 27%. It is rough. It was 0.5% on machines that sent under 20,000 packets a second. Missing inputs hold the gate, and those from gray entry relays are missing most.
- **`unsent` datagrams are for other machines' wires,** and the lab drops them on purpose. By the client's code they are greetings to seats that never answer, one a second each, and searches. Real players would send those seats a keepalive every 5 s.
- **The four waits at half load all touch a gray machine.** Three were on one machine at 121 s, in a gap between its gray spells, and two of those were led from a gray one. The fourth was led from a gray machine. The terms excuse only the players' own.
- **The five moves were one event.** A sound machine's tunnel dropped 1,930 packets in two seconds as its sending rose from 35,000 to 50,000 a second, and five of its 475 matches left for `line`.
