# The launch again

[The second try](holding-the-launch.md) missed every term but the results. This entry takes its misses one by one. Each question was written down before its machines were taken.

Every figure is one run on virtual EPYCs of 8 cores, whose hosts differ more than our builds do.

## What the second try's summaries still said

| Miss | What the summaries showed | What changed |
|---|---|---|
| Relays led 6,000 more matches than were live | The surplus was 350 until Frankfurt died, and 15,300 at the end. A minute after the death, relays began to save results that nobody had played. They had answered about 33,000 creations that the lab never took | **It was the lab's fault.** It gave up after 4 s, though a relay may take 8, and asked again with no `creation_id`. It now waits 9 s. Those orphans held room, so they were part of what we called F422 |
| 9,201 waits as all matches ended together | 7,000 had their players or their first authority on the 48 machines that store results, of 256. The fleet saved about 9,000 results a second then | A fleet ends its matches at 4,000 a second, ten times a launch's rate. That is a lighter test and no mend, so the stall is listed as **F630**. I suspect those machines' tunnels, but have not reproduced it |
| 16 takeovers took over a second | Eight were from one relay, which shared a cell with the machine that had the most waits. Six more had their players on two machines that lost about a core | Nothing. There were none at 61,440 matches, and more at 107,520 |
| 15 summaries were cut | The limit was one launcher's, and no studio's | It is gone. A part also prints its long waits, takeovers, handoffs and late ticks every 5 s |
| Waits on starved machines | They lasted 3 to 8 s, where no bot was ever 2 s late | Each wait now says how long its bots were not run, which is taken off a wait for a verdict only. **That explained about 150 waits in all the runs below, and left 47,000.** Those are for confirmed ticks too, so it is probably the tunnel that starves |

A second way in would be truer to life, but costs 1,200 datagrams a second for each match, on the same starved tunnel.
I also weighed dropping the worst hosts after a trial load. Without its worst 48, the second try would still have had 11 of its 24 machines that lost three cores for 3 s. So no host was chosen or dropped.

**F421** was as guessed. A relay that starts among joined ones now holds offers until it has the cells' map and knows its members, for 2 s at most. In the mock, 4 seats of its first 30 matches had been outside their cells, and now none is.

## The first question, for 20 machines

The second try's summaries say when matches moved, but not why. One machine has no tunnels and no hosts that take its cores, and its rehearsals have no such moves.

1. **Which rule hands matches off with no fault near?** A build that logs each handoff's cause runs `region.toml`, whose 20 machines are the fewest that make a region.
2. **At how many matches a machine do they stop, and the waits with them?** It runs 420, as the launch did, and then 300.
3. Do ten seconds of spinning tell which hosts will take most?
4. Added after the first run, which showed the tunnels' threads waiting for cores behind the bots: do the moves stop if bots give way?
5. **Does spreading the replacement of a lost site's seats over a second shorten the waits (F423)?** One machine never showed that stall. Frankfurt dies six times, with and without in turn. That run also tries the default rule for real time.
6. Added after the second run, which found F631: does its mend stop the moves between sound machines? The run for question 4 failed to start, so this one, at 300, has bots that give way in every other 20 s.

These were slow machines, on which a match cost 0.3 to 1.2% of a core. Their hosts took 14 to 18 of the 160 cores, and up to 5.6 from one machine. No run held.

| Asked for, a machine | Real time | Live | Waits of a second; unexplained | Handoffs before any fault | `own_late_pct` |
|---|---|---|---|---|---|
| 420 | Forced | 6,632 | 596; 468 | 1,822 | 0.23 |
| 300 | Forced | 6,111 | 191; 29 | 209 | 0.078 |
| 240, with six deaths | Default | 4,797 | 1,577; 13, and 14 takeovers over a second | 98 | 0.076 |
| 300, with F631 mended and bots that give way | Default | 6,116 | 658; 24 | 328 | 0.22 |

**The handoffs.** I had expected relays that shed matches because they keep stalling. That rule made 51 of 17,000. Nearly all were by `is_line_stalling`, or took a match home after that or after a fault.
That rule takes one slow trunk and one silent player for a line that stalls. At 300, it made 620 handoffs while another trunk was sound, and 604 of those were on six *healthy* machines.
A starved machine gives its partners both signs, since it has a standby and the players' entry relay. The heir needs the same entry relay, so nothing is gained.

So a player behind an entry relay is no longer a witness for that rule (**F631**). A story shows the mend. The fourth run does not: it had more handoffs, with two machines so starved that they led almost nothing, and it logged no causes.

**Bots that give way** gain the tunnel nothing. Its threads waited 1.48 cores' worth of time with them, and 1.51 without.

**Spinning** found three of the five machines that later lost most, and missed the second worst.

**F423 stays open.** Each match waited up to a second, by its id, before it asked for a new seat. The differences are within those of the hosts, and a longer time on two seats is a sure cost, so I left it out. Branch `fleet-spread-seats` has it.

| Six deaths of about 1,450 takeovers | At once | Spread |
|---|---|---|
| Median gap, ms | 206, 179, 175 | 187, 182, 187 |
| Longest gap | 845, 1,125, 469 | 1,536, 579, 596 |
| Waits of a second | 18, 22, 0 | 58, 0, 0 |

**Real time by default** held in 99.4% of samples at 240. In the last run, slow machines had spells of about 5 s with 2 to 6% of ticks late, which looks like its loss. I did not sample that run.

## The second question, for 256 machines

**With F422, F421 and F631 mended, do 48 sites carry 61,440 matches through every fault, on the launch's terms?** Only a fleet of several regions can show that the others are spared a site's death.
The mock would admit 107,500, but it has no tunnels or hosts. Today's 20 machines admitted only 332 each, and were free of refusals at 240, which is this load. Fewer machines would only hold a smaller launch.

It ran aa99c977, with the second try's network and the default rule for real time. All machines were of the fastest kind. Hosts took 155 of the 2,048 cores, and up to 5.7 from one machine.

**It kept every promise with 62,598 matches live, and missed two terms.**

| Term | Outcome |
|---|---|
| No promise broken | Met. Frankfurt's death caused 6,673 takeovers, and no takeover's gap passed 544 ms |
| Every result read back | Met, for all 130,098 |
| Under 0.1% of ticks late | Met, at 0.027% |
| No wait of a second | **Missed by two**, of up to 1.7 s, on a machine that was losing 2.6 cores. Hosts' stalls explain 632 more, of up to 2.7 s. None came at the death, or at the end |
| Nothing outside the struck cells | **Missed.** 1,790 takeovers, every one after a measured stall of its host. 2,849 handoffs, of which 2,503 fled such a stall or went back after it |

Some host stood still for 60 to 140 ms about every ten seconds. Its matches are then taken over, as they should be, so **the last term cannot be met on these machines at any load.** I left the verdict as strict as it was.
I saw the first such takeovers at 64 s and let the run go on, since only the summaries could say whether hosts had caused them.

Of the other handoffs, some 230 took a match to its players' own site. It had probably fled in the warm-up, whose moves are not recorded. Another 130 left one relay in Brasília while a partner's host took 3.6 cores, and I cannot say by which rule.

Partners went from 8 to 13. Frankfurt's joined relays had been forgotten after a minute, and came back in other cells: 130 of the 146 new pairs date from those 3 s.
The first start came too late for the machines, which wasted 106 s of them.

## The third question, for 28 machines

At that load no region was ever full, so F422's mend has run only in the mock, which has no entry relays and guesses what a far match costs. **When Frankfurt's death overfills Europe, does another region keep its load, and does Europe get its own back?**
It takes `region.toml`'s 20 machines and the smallest second region, of four sites with two each. They are asked for 380 matches a machine.

**The run did not answer that, since Europe never filled.** These machines were all of the fastest kind, and 14 carried the matches of 20. Europe kept 7,590 and the other region 3,040 throughout.
No promise broke, hosts explain all 19 long waits and all 291 moves outside the cells, and 0.047% of ticks were late.

## The fourth question, for 256 machines

So fast machines hold far more than 240. Those 14 had 543 each, and the second try's load leaves Europe's 524. **Do 107,520 matches now last through Frankfurt's death, with every promise kept?**
That is the second try again, so it also shows what the mends gain together. Moves and waits after hosts' stalls are expected. The run stops if under 90% of the load is live.

It ran c582ff58, again on the fastest kind of machine. **The load lasted. The promise of a second did not, and the waits were worse than in the second try.**

| | Second try | This one |
|---|---|---|
| Live at 135 s; with Frankfurt dead, at 160 s; at 295 s | 107,800; 103,200; 72,600 | 109,100; 109,000; 108,400 |
| Results read back | All 216,849 | All 229,160 |
| Resumptions that took over a second | 16 | **126**, of up to 19 s, among 10,835 takeovers at the death |
| Waits of a second; unexplained; the longest | 63,900; 42,039; 25 s | **163,395**; 46,625; 43 s |
| Takeovers outside the struck cells; not after a host's stall | 439; 2 | **5,757**; 100 |
| Handoffs, likewise | 50,658; 36,830 | 65,230; 31,708 |
| `own_late_pct` | 0.29 | 0.13 |

Europe refused only 143 requests while Frankfurt was dead. So it was hardly full, and much of the second try's collapse was probably the lab's orphans. No real run has yet tried the limit on guests.

There were 26,000 long waits by the end of the warm-up. I let the run go on, since its question was about the death.

Eight machines had 78% of the waits, and their hosts took 1.6 to 3.7 cores from each throughout. **But hosts do not explain it all.** 154 machines had some, and one that lost 0.15 of a core had waits of 42 s.
The unexplained ones came at 100 a second before any fault, and at 400 around Frankfurt's return.

**F632.** Matches were passed around for minutes, and some reached their 70th epoch. Many of the busiest pairs were sound relays around a starved machine, such as San Jose's.
My guess is a loop: a match that leaves a starved machine sends its players through that machine's tunnel, which starves them further, and each heir then blames itself by `starves_players`. Every handoff adds packets, to the partners' tunnels too.
F631 closed only one such rule. I cannot rule out that its mend made the waits longer, or that the default rule for real time did, which was lost in 0.7% of samples. The hosts and the load were not the second try's either.

## What next

- Reproduce F632 on one machine, with one entry relay's link narrowed under a few hundred matches. A match whose players all come by one entry relay should stay where it is when they starve.
- Count handoffs by cause in the relay, so that a summary can say why.
- The most that these machines carry with every promise kept is between 62,600 and 108,600. To meet every term takes cores that no host shares.
- `fleet merge` took 3.5 minutes over the last run. The branch `fleet-merge-speed` gives the same report sooner.

All these runs took 970 core-hours.
