# The storm at full size (F1911)

[The launch on 256 machines](the-launch-at-0.8.0.md#the-fourth-question-for-256-machines) fell into 849,000 takeovers, and went on with them after its load had fallen. This entry asks where that began, what kept it going, and whether this round caused it.
[What the checker convicted](what-the-full-launch-convicted.md), and the five lost matches, have their own entry.

| Question | Answer | How far it is known |
|---|---|---|
| When and where? | In Europe, 39 s before the warm-up's end, at about 430 matches a machine. No fault had struck | Measured |
| Why then? | Tunnels could no longer keep up, and queued for seconds | Inferred. Nothing recorded a queue, and packets are not recorded in the warm-up |
| What kept it going? | Relays ask the homes about each silent match, and repeat that, until the questions alone fill the link | Measured on six small machines. The fleet shows its marks, but not its share |
| Did this round cause it? | The small collapse is the same with 0.7.0's relay, 5782fb59's and today's. Nothing was reverted | Measured in the small. At full size only d094e38d ran |

**It is not mended.** One story shows it, as an expected failure.

## How it began

Times are seconds from the warm-up's end. The ramp asked for 477 matches a machine between -120 and -30. A wait is a wired player's, and counts in the second in which it began.

| Time | Asked for, a machine | What the summaries show |
|---|---|---|
| -120 to -40 | Up to 425 | In each of three spans, 20 machines had 99% or more of the waits of a second. Nineteen hosts took over 2.5 cores each on average, and some took 6 |
| -45 | 400 | Of Europe's 108 machines that lost under one core, 46 had a wait of 250 ms, and none a wait of a second |
| **-39** | **430** | **106 of the 108 had such a wait.** They were using 6.3 of their 8 cores |
| -38 to -34 | 435 to 455 | There were 1,849 waits of a second at -37 alone. Nineteen relays logged their first takeover. Europe refused its first match at -38 |
| -23 to -21 | 477 | All 48 listed relays logged a first `presumed_lost`. That takes 17 s of silence, so some matches had stood still since -40 |
| -15 to 0 | 477 | Waits of a second spread through most other regions, which led about 420 a machine |

A match cost 1.5% of a core here, with its bots and tunnels. It cost 1.4% in that day's region of Zen 4s, and 1.0% in the region of Zen 5s that carried its load.
So these machines were at their limit at nine tenths of the launch. **Admission did not see it coming.** The first refusals that I read in Europe name threads that were 35 to 62% busy. A relay books its own threads, and not the bots or the tunnel beside them.
The region of Zen 4s had stopped admitting at 365 a machine, on hosts that took nearly twice as much. That may be all that saved it.

The other regions had the same load, and fared much better. They had all but stopped their takeovers by 120 s, at about 330 matches a machine. **Europe had 88% of all takeovers.**
One difference is measured. Of the matches that may have moved, those of one machine's players were founded on 34 other machines in Europe, and on 5 to 14 elsewhere. In the regions of 20 machines it was 4 and 13.
Cells bound a seat's peers, but nothing bounds an entry relay's, and each peer costs datagrams of its own. I infer that this is why only the large region collapsed, and why no region of 20 had shown it. I did not test that.

## What kept it going

A match that is taken over and over has no authority for much of the time. The median gap was 5.7 s, and the median time from one move to the next takeover was 6 s. Three quarters of all moves were by 40,110 matches that moved ten times or more.

| Suspect | Verdict | Evidence |
|---|---|---|
| Far seats | No | All but 489 takeovers stayed in their region. A European relay had founded matches with a median of 6 others until 100 s |
| Seats that leak | Probably not | A match with no authority counts as three standbys. The surplus came and went with the takeovers, and was gone at the end |
| Snapshots | Not by their bytes | There were 1.8 million. But a machine in the storm sent 18 MB a second, and a calm one elsewhere 26 |
| Refused creations | Not by themselves | They were about 30 a second for each machine, since the lab asks again after half a second. In Europe they began after the stall. The western United States had 14,000 for each joined machine and hardly any takeovers, and Europe 8,200 |
| Full cores | Outside Europe | There, storms went with having under one idle core. In Europe a machine in the storm had 1.9 idle |
| Full tunnels | Probably | See below |
| Control traffic | Probably a large part | See below |

**Packets did not fall with the load.** At the end a European machine led 210 matches and sent 34,000 packets a second. The region of Zen 5s had sent 25,000 for 484.
Take Europe's joined machines that led over 50 matches and lost under half a core, in spans of 10 s. They lost over 20 matches in 24% of the spans with under 25,000 packets a second coming in, in 62% at 30,000 to 35,000, and in 90% above 45,000.
That does not say which is the cause. But with 0.3% dropped, gaps of seconds between machines with idle cores are hard to explain without a queue.

**The homes show the control traffic.** These are medians outside Europe. Every region's listed relays are homes for Europe's matches.

| | Leads | Packets a second, in | Out | Bytes in one that goes out |
|---|---|---|---|---|
| Joined machines, 60 to 120 s | 454 | 30,600 | 32,400 | 655 |
| Listed machines, then | 113 | 38,400 | **46,300** | 417 |
| Listed machines in Europe's lull, 160 to 190 s | 207 | 37,000 | 34,800 | 527 |

Europe's own listed machines led 4 matches then, and sent 57,000 for 39,000 that came in. A home sends more than it gets, since it answers by two ways. Relays logged `presumed_lost` 321,000 times, and only five matches were lost.

Frankfurt's death **eased** the storm, from 110 machines to about 30. It came back between 190 and 210 s, before Frankfurt did. I do not know why.

## The loop, on six machines

[A patch](tried/deep-tunnels.patch) gives each machine of `fleet rehearse` one queue for both ways, which counts packets and holds 3 s of them. It also has the switches and counters used below.
Six European sites had a relay and an entry relay of one thread each, and 120 matches, with an away share of 0.4. Each queue served 30% of its calm packets for 25 s, and **130% from then on**.
The host was shared with other work, and the bots were at most 5 ms late at p99. Each row is one run, but today's collapse and earned repeats have two seeds. Packets are the whole mesh's in one second, 40 s after the lean spell.

| Relay | Control packets | Shards' packets | The longest queue | Results read back |
|---|---|---|---|---|
| Today's, calm | 1,700 | 11,000 | | |
| Today's | 16,900 | 3,300 to 4,500 | Full | None of 120 |
| 5782fb59 | 17,600 | 3,200 | Full | None |
| 0.7.0 | 19,400 | 5,900 | Full | None |
| Today's, and homes review no silent match | 16,600 | 3,100 | Full | None |
| With at most 10 repeated announcements a second | 17,900 | 3,100 | Full | None |
| With no detours for questions | 3,800 | 11,000 | 2.5 s | 135 of 136 |
| **With no repeats of an inquiry** | 1,900 | 12,100 | **Gone within 20 s** | All 140 |
| With [repeats that answers earn](tried/earned-repeats.patch), on two seeds | 5,300 and 6,200 | 9,500 and 8,400 | 2.4 and 3 s | 126 of 136, and 106 of 131 |
| Today's, with queues of 0.3 s | 1,700 | 12,700 | Gone within 30 s | All 140 |

No run had a violation. Results that were not read back were behind queues that lasted until the lab gave up, and I did not look for them later. A spell of only 3 s at 60% drained in 4 s.

1. A queue of seconds outlasts any support, so matches fall silent.
2. Their players ask relays where they are. Homes ask after them too, and so does the backend: the fleet's looks each match up every 15 s, and at each regrouping. I did not count who asked how much.
3. An inquiry is repeated every 200 ms, and after a second it also goes round by a courier. It is given up after 3 s, which is less than the round trip, so every answer is wasted and the next inquiry begins.
4. The budget for repeats counts **rounds**, 150 a second, and never shrinks. A round goes to each home by two ways, and each copy is answered by two ways. The 12 relays sent 11,000 `Ask` a second, and 110,000 control messages in all, of which 50,000 were detours.
5. Shards see the queue and send a third as much. The control port has no controller, and takes all that they give up.

Among 12 relays, six of those messages share a datagram. Among 512, with couriers drawn at random, few can. A relay that spends its budget would then cause about 9,000 packets a second, and a machine has two relays.
That is arithmetic. It would be up to half of what a European machine sent, and no counter says what it was.

The small run differs from the fleet in one plain way: in its stuck state there were no takeovers at all. The fleet's queues were probably shorter and unsteady. In the simulator, a short spell with queues of 0.3 s gave about one takeover for each match, and then ended.

## This round's changes

The simulator had six machines with such queues, and 24 matches of four players. These are the seeds on which the mesh was not calm again by the end, 15 to 25 s after the spell.

| Spell, and room after it | Today's | 5782fb59 | 0.7.0 |
|---|---|---|---|
| 3 s at 60%, then 130%, with each result read once a second | 4 of 4 | 4 of 4 | 4 of 4 |
| The same, then 160% | 4 of 4 | 4 of 4 | 4 of 4 |
| Matches that stood still at the end of that, on average | 8.5 | 14 | 24 |
| 3 s at 60%, then 130%, with no such reads | 1 of 3 | | 3 of 3 |
| 25 s at 30%, then 130%, likewise | 3 of 3 | | 3 of 3 |
| 180 matches, 3 s at 30%, then 110%, with the reads | 3 of 3 | 3 of 3 | |

In the last row 0.7.0's simulator stopped on an invariant of its own, with relays of one thread. Elsewhere 0.7.0 is no better. But it made fewer takeovers while it stood still, 2 to 4 against today's 22 to 28, and in the last row 5782fb59 made 31 against 149. I did not trace why.
It may be part of why this run counted fifty times the last one's takeovers, though I would put the slower machines first.

Neither 9268e655 nor cfec59db is in 5782fb59, which collapses alike. 9268e655 lets some frames past a trunk's rate, yet shards sent no more in the collapse with it than without.
The small runs do not test cfec59db's returns. In the fleet, moves for `placement` were 2,643 of 933,000. Whether either change lowers the load at which a storm *begins* was not measured.

## Wrong guesses

- My first reproduction needed the simulator's backend, which reads each result once a second. Without that, the same spell usually ended by itself.
- I then blamed the homes' reviews of silent matches. Taking them out changed nothing, since other inquiries spend the same budget.
- I had expected pulses and frames. The shards' rests for a queue work.

## What would end it

1. **The control port needs a controller, as the shards' trunks have.** It should budget datagrams by its measured queue, with repeats and detours last. An inquiry should not be repeated, or begun again, sooner than an answer could come.
   Earned repeats are a first step. Play went on with them, and the 483 tests of `tests/control` passed. But the queue stayed, and the simulator's harder cases stayed stuck on 8 of 8 runs, so they were not kept.
2. A detour is for one broken link. A relay that hears everybody late should send none, and an answer should go back only by the way that its question came.
3. Admission should stop when a region's trunks begin to queue, whatever its threads have left. And a match that spills should go to one of a few relays for each entry relay.
4. A summary should have packets and moves in the warm-up, packets by port, and the trunks' queues. Most of what is inferred here would then be measured.

Until then, a short queue is the one remedy that was seen to work with today's relay. Whether a shaper in front of a tunnel gives that was not tried.

`Collapse.EndsWhenTheLinesHaveRoomAgain` has six relays and 36 matches, and takes 2.5 s. It fails on five seeds of five, and passes without its lean spell.
It asks only that nothing is dropped, which earned repeats achieve on three seeds of three. Whoever mends this should make it ask for an empty queue too.

## Why the last machines were last

[The table of phases](where-the-time-goes.md#at-full-size) guesses from each machine's meters. The summaries say more.

| Phase | The last three | Why |
|---|---|---|
| Ramp | `madrid-joined-2`, `-3` and `-4` | No reason. 244 machines never finished, since the mesh refused, and these three are a tie |
| Surge, 15 s | `london-joined-6`, `amsterdam-joined-7`, `madrid-joined-2` | They were in the storm. The first two lost 3,858 and 2,636 matches to takeovers in the 30 s before. I infer that their creations timed out, and were asked for again, which the lab does for 10 s |
| Return after the pause, 0.5 s | `london-1` | It was the only one. It led under ten matches then, so the figure says little |
| Resumption after the kill, 55 s | `stockholm-joined-2`, `amsterdam-joined-5` and `-2` | These are the players' machines. All three finished within 0.08 s, so they probably waited for the same surviving seats to hear each other |
| Regrouping, 144, 107 and 82 s | `madrid-joined-8`, `paris-joined-2`, `amsterdam-joined-7` | The first had 261 matches to make whole, against a median of 97, but the others had 71 and 92. Each at times also lost 33 to 62 matches a second to takeovers, which is the likelier reason |
| Return after the kill, 72, 68 and 45 s | `frankfurt-joined-11`, `-6` and `-16` | Their hosts took 73, 60 and 61% of their cores. A relay that ails is given no match, as it should be |
| Ending, never | `warsaw-joined-8`, `-11` and `warsaw-1` | They had four of the five lost matches, whose results could never come. `warsaw-joined-6` had the fifth. Neither "gray" nor "waiting for others" is the reason |
