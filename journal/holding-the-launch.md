# Holding the launch

The last region run ([fleet-one-command.md](fleet-one-command.md)) admitted 7,502 of 9,640 matches, had 721 waits of a second, and 0.58% of its ticks late.
Every figure here is one run on virtual EPYCs of 8 cores. Their hosts differed more than our builds did, so only comparisons inside one run say what a change gains.

## The questions for 20 machines

One machine has neither tunnels nor hosts that take half its cores, and holds only 540 matches. Each question was written down before its machines were taken. All had one round trip of 20 ms.

1. With entry relays [booked by their links](F345-second-ways-in.md), and bots that are not starved, does a region admit 482 matches a machine? With how many threads?
2. What does sending lingering frames early gain on those hosts, and which class must the bots have, now that busy shards leave real time?
3. Does the region hold with the checker in the idle class too?
4. Does it with real time kept, and ordinary bots?
5. Does a sixth thread give the launch more room?

| Set | Run | Cores that hosts took, of 160 | Live, of 9,640 | Waits of a second; unexplained | `own_late_pct` |
|---|---|---|---|---|---|
| 1 | 4 threads, no fault | 10 | 9,268 | 21; 1 | 0.31 |
| 1 | 5 threads, ordinary bots | 8 | 9,740 | 2; 1 | 0.36 |
| 2 | No fault; real time only under half busy | 16 | 4,839 | 0 | 2.2 |
| 3 | Idle bots; real time unless deaf | 14 | 7,820 | 97; 0 | 0.81 |
| 3 | No fault; ordinary bots | 18 | 7,166 | 721; 510 | 1.08 |
| 3 | No fault; the variants below | 15 | 8,270 | 295; 11 | 1.18 |
| 4 | **Real time kept. It held** | 3 | 9,625 | 3; 0 | 0.064 |
| 5 | The same with 6 threads | 14 | 5,985 | 5; 0 | 0.036 |

No run broke a promise or lost a result. The one that held also had by far the quietest hosts. `crossing.toml` was run again on ten machines and held: 12.6 million players' datagrams at an MTU of 1,500, and 0.087% late.

## Waits

On each machine with long waits, the longest was about as long as its bots were late: 1,179 against 1,090 ms, and 1,849 against 1,800. A bot that does not run sends no input, and gets no verdict.
A machine needs 5.5 cores, and its host was taking 3 to 4.5. Idle-class bots bore all of that, and yielded even to the checker. A player on wires also has no second way in, so it cannot leave a stalled machine.

- **Ordinary bots** were 9 to 39 ms late at p99, on machines that lost under 0.6 of a core. Idle ones in the same run were 13 to 105.
- The verdict now counts the kernel's stolen time, since these hosts take theirs in short slices. It subtracts only the mean core's. The 510 above were judged before that covered the warm-up, and with room to list only 200 a machine.
- In these runs, every needless takeover that the verdict examined followed a measured stall of its relay's host, of 60 ms or more. That is failover doing its job.
- **F423** is the one wait of set 1 that was the product's. Half a second after Frankfurt died, Paris replaced some 800 seats at once. Its tunnel dropped 226 packets, its matches stood for 370 ms, and it handed some off.
  Two of those waited 1.12 s. 490 simulated runs of one match behind such a stall all stayed under 750 ms, so it probably needs the crowd.

## Late ticks

**Lingering frames.** A frame that waits for an [exchange](frames-by-exchange.md) through a sleep has under a millisecond to spare. On one machine, switching every 2 s, 0.090% of ticks were late as it was, and 0.003% if none waited through a sleep.
A thread now takes its recent oversleeping off that wait. On the shared hosts the gain is within the noise. It costs up to 4 points of a real-time thread, and made one that had lost real time worse.

**Lost real time** was the larger cause. Set 3 switched every 3 s. Each pair is the even and the odd machines.

| Shards | Frames | `own_late_pct` | Busiest thread |
|---|---|---|---|
| Leave real time when deaf | Linger | 1.35, 2.20 | 60, 63% |
| | Hurry | 1.97, 3.28 | 72, 75% |
| Keep it | Linger | 0.13, 0.14 | 52, 51% |
| | Hurry | 0.14, 0.10 | 52, 56% |

A shard takes [few stamps during its turns](F343-a-shard-starves-its-receiver.md) to mean that it starves the kernel. On wires it is only keeping bots from sending (F420). A shard that its operator has raised is now left so, and a fleet on wires raises its own.
**So these runs do not show the default**, which any sender on a relay's own cores can fool.

I first blamed set 2's small load on its Zen 4s. Set 4 had them too.

**F421.** In set 3, a listed relay that returned with an empty disk founded a few matches in its first second, on listed relays outside their cells. It had probably not yet heard of the joined ones. Partners went from 6 to 9.

**`rehearsal.toml`** is back at 112 matches. On 12 cores, with real time kept, it missed only `own_late_pct`, at 0.21. Without, it had 14 waits of a second and 15.7%.

## The question for 256

**Do 120,000 played matches hold on 48 sites, and are seven regions spared the death of the eighth's largest site?** The mock mesh has no players, tunnels or hosts, and those caused every collapse so far.
A machine holds about 480 with their bots, so no fewer than 250 can answer. At 400 and at 330 matches a thread, the mock admitted all 122,000, and its busiest relay reached 64 and 76%.

The network had eight regions, with the mean measured round trip between each two, of 65 to 431 ms, and 18 to 44 ms inside each.

### The first try: one full region drained the others

Frankfurt had 27 machines, its neighbours 69, and every other site 4. They were asked for 122,000. I stopped it 95 s into the timed part, before the pause. Of the 45,381 matches that had ended, none had broken a promise.

| Second | Live on a mean machine: Frankfurt | Rest of Europe | Eastern America | East Asia | Fleet |
|---|---|---|---|---|---|
| -40 | 416 | 421 | 425 | 421 | 108,000 |
| -25 | 423 | 432 | 470 | 474 | **117,000** |
| 0 | 407 | 417 | 458 | 471 | 114,000 |
| 30 | 385 | 395 | 436 | 442 | 108,000 |
| 60 | 361 | 370 | 411 | 421 | 102,000 |
| 95 | | | 385 | 396 | 95,700 |

Packets did not run away this time: 34,000 a second from a mean machine, and 39,000 at the end. But Europe ran out of heirs for Frankfurt at about 430 a machine, with hosts taking 0.6 of a core from each.

**F422.** Its requests then went to whichever relay in the world had room. Regions began to refuse in the order of their distance from Europe, and their own requests spilled in turn. Threads stayed half busy while a fifth of the matches went,
so a match away from home must be dearer. Its players come by an entry relay on a trunk that it shares with nobody.

Telephone networks cure this by keeping the last circuits for direct calls. The branch `fleet-far-overflow` sends a request to another region only while that has a fifth to spare. It narrows the promise that a mesh with room takes a match,
and its own test still fails, so it is not merged.

### In the mock mesh

The mock had filled once, with no turnover and one price. The branch `fleet-mock-spiral` adds turnover, and charges a guessed 60% more for a match away from home, at an eighth of the matches. Figures are scaled back, at the peak and 9 s later.

| Fleet, and matches asked for | 288 matches a thread | 264 |
|---|---|---|
| The first try's, 122,000 | 118,200, 116,500, and a fifth spill | 111,400, 107,000 |
| 109 machines beside Frankfurt and 3 at far sites, 122,000 | 121,100, 121,100 | 115,000, 111,300 |
| That fleet, 107,520 | 107,300, 107,300 | 107,000, 107,100 |

The real peak lies between the columns, and Frankfurt had yet to die. So 120,000 would be a toss even for the better fleet, which is now `launch.toml`'s.
**Does that fleet hold 107,520 through all the faults, and spare the other regions?** It takes the 256 again, with the build of set 4.

### The second try did not hold either

| Second | Event | Live |
|---|---|---|
| 0 to 60 | | 107,500 |
| 70 | After the surge | 109,400 |
| 135 | After the pause | 107,800 |
| 160 | Frankfurt has been dead for 20 s | 103,200 |
| 210 | It returns | 88,500 |
| 295 | | 72,600 |

All 216,849 results were read back, and 438 were saved a second. The checker found no fault in any history. None of the players' 43.7 billion datagrams crossed the network. Everything else missed:

- **The other regions were not spared.** Without Frankfurt, Europe was full, and F422 began. The decline went on at the same rate after the site's return, so it feeds itself. I had not killed Frankfurt in the mock, and so missed that
  a site's death fills a region whatever its shape. Relays led 6,000 more matches than were live, on average. Those may be births whose requests had timed out, which I have not checked.
- **16 takeovers broke the promise of a second.** Fifteen summaries were too long and were marked as cut, so that and the counts of moves may be low.
- **63,900 waits passed a second**, and hosts explain 21,861. The longest was 25 s. 37,797 came before Frankfurt's death, so not even the first two minutes met the terms. 9,201 came as all matches ended together.
  Six machines whose hosts took 2.3 to 3.2 cores throughout had 39,618, but every machine had some.
- 439 takeovers were outside the struck cells, 437 of them after a host's stall. So were 50,658 handoffs, 13,828 after one. Partners went from 8 to 15, and `own_late_pct` was 0.29.

At 167 s I saw 93% of the load, and let it finish, since a machine sums up only at the end. I could not see the waits until then. A part should show them as it goes.

A region's verdict counts a spilled match that goes home as a move outside the cells. We had agreed to go on despite those and late ticks, since the question was whether cells hold. Set 4 then needed neither allowance.

Next is F422, in the mock and with the site's death: limit far overflow, and make a match away from home cheaper. Then a way for bots to leave a starved machine. All these runs took 841 core-hours.
