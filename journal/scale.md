# Trials across machines, and what limited them

The runs' figures are in [scale-runs.md](scale-runs.md). Items 1 to 8 are from the first release (ee21a4e to about 37e914b), whose load runs
held the service level at 120 matches on three relays and ended at 3,045 on 47. The 256-machine runs were at aa4966b
with the change of e616659, an earlier fault run at 479203f with the same, and the last 1,000-relay run at cd015d2.

## The design: parts that share nothing

A trial on one machine knows everything: one clock, every fault, every relay's activity feed, and when each datagram
arrived. Keeping that across machines needs a coordinator, clocks that agree, and every part reading every feed (a
million connections at 1,000 machines). I did not build that. A part keeps all ten bots of a match, so the checker
runs unchanged on one clock, and it learns of relays only from `/metrics`, a handful each. Relays gained two series,
CPU time and peak memory, so that a machine which will be destroyed can be metered from another.

The price is that a part cannot tell a provoked takeover from another, nor check the window by time of delivery. So
it reports every stall with its time of day. That turned out to be the stricter measure: it leaves nothing out, and
it found the worst stall of the fault run (554 ms) in the rolling restart, where a kill's gap would not be looked for.

Bots on one machine share a socket under many loopback addresses. No real network routes those, so here each has a
socket. They cost about 17 ms of CPU a match-second on these machines, two to four times what the relays do.

## Bottlenecks and faults, in the order met

1. **One lost probe killed a far relay.** With 0.2% loss and no fault, 48 relays logged about 100 `peer_down` a
   minute, each undone within 100 ms. A probe is repeated only after a round trip, so the second echo comes after
   two, and the deadline was one plus 250 ms. The loss test had only European sites. The deadline is now two round
   trips plus 250 ms (37e914b), with a test that failed before. The next 47-relay run logged none.
2. **The tunnel, not the relay.** The machine of the busiest relay, with about 40 matches, was 72% busy on four cores
   while the relay used 0.2 of a core. I put the rest down to the network's user-space tunnel, but did not profile it.
3. **Bots beside the relay were worse, which I guessed wrong.** They skip the tunnel, so I expected to climb further.
   Three relays took 365 matches from bots apart, and only 275 and 252 (of 300 and 450 asked) from bots beside, at 144
   and 134 matches a core against 203. Twelve at 100 each were overloaded outright: the bots ran up to 112 ms late,
   there were 677 handoffs, and one match stalled for 2.2 s with no takeover. I did not find that stall's cause.
   Relays refused what they could not carry, and no promise that a part checks was broken.
4. **Frames on time is decided by the worst machine.** At an equal 40 matches each, 47 relays ranged from 88.5% to
   100%, and 30 were at or about 99.9%. The same build and load on each points to the hosts, though I have no steal
   times from that run to show it. Players' figures held, since a frame a few milliseconds late costs no input.
5. **Cost per match rose from 3 relays to 12, then little.** 147, 117 and 111 matches a core, with trunk bytes a
   match-second of 9.0, 11.2 and 11.5 kB. A likely cause is that standbys spread over more peers, so trunk datagrams
   are less full. The meshes also had different machines and delays, and single runs cannot part these.
6. **Machines.** Twice a destroyed machine could not be replaced, and 84 more for bots could not be started. That is
   why the climb ends at 3,045 matches. At 1,000 machines the replacement came up after the load had ended.
7. **At 1,000 machines the network was never whole**, which made a better test than I had planned. A typical relay
   could not reach two or three others, and the worst 764. No request was refused, and the slowest took 4.2 s, which
   fits one 4 s timeout and a second try. But 826 of 978 relays still said they were catching up after five minutes.
   The flag in the status needs a finished comparison with every other relay, though the rule for answering about
   one match allows stragglers. So one unreachable relay holds it down. Results stay readable. Item 9 has the fix.
8. **One match of 4,157 was lost** there. Its seats were Los Angeles, Lima and Sydney, and the kill of that Lima relay
   fell in the same second as the destruction of Sydney. Three seats outlive one failure at a time.

## Toward launch load

9. **Catching up.** The flag now waits only for relays that are up or that share a slot, and names those it awaits
   (f080d5c). I considered letting a home vouch while one fellow home is down. That is wrong: a result on two homes, one
   emptied and one down, would be denied. What is safe is to vouch on condition that every home has just read its disk,
   which covers a broken link between two homes. 943 of 980 relays then caught up, against 152 of 978.
10. **Bots beside the relay were better after all.** Item 3 was on 4-core machines with a socket for each bot. With eight
    cores, one shared socket to the local relay, and `prefer` to keep a part's matches there, six machines took 470
    matches each. Pinning would have skipped admission and spill, so I added the weaker option.
11. **Priority.** At nice -10, the tunnel's own level, 2 to 9% of frames were late at 470 matches. `SCHED_FIFO` gave 0.04
    to 1.2%. Pinning the threads and keeping their cores awake gave 0.04 to 0.6%, but starved the bots.
12. **Trunk datagrams were nearly empty.** Standbys were drawn from every relay of the near sites, so a thread talked to
    25 peers. Partners (e616659; its parent is the loser), on 30 machines with 250 matches each:

    | | Datagrams a second, each way | Matches per core | Tunnel and the rest, cores |
    |---|---|---|---|
    | Any relay | 30,000 | 149 | 1.38 |
    | Partners | 12,000 | 162 | 0.88 |

    A first simulated launch with partners peaked at 100% after the site's loss, and I blamed them. Then one without
    them peaked at 116%. Partners now give way for as long as groups are re-forming, and six seeds peak at 81 to 95%, but
    I have not shown that this is why. placement.md has a herd that was found later, and may be that peak.
13. **The checker blamed relays for a slow link.** It dated a frame by its arrival, so frames that were queued for 105 to
    579 ms round a handoff looked like a deposed authority's. The evidence also names the oldest input in the window,
    not the one that is missing, which misled me. My first fix filed a whole match as a lapse (ffcb1e2), and that switched
    off another rule. Then only the second after a change of epoch was one (0aff27d). A collapsed link still exceeded it.
    Both were undone for a rule of cause and effect, which checker.md describes.
14. **Two runs were spoiled by my launcher**, which left old relays on four machines and wiped disks while others were
    still reading results. They showed results "denied". Each run now has a secret of its own.
15. **Links collapse, and stay so.** 470 matches a machine ran on 6 machines and collapsed on 30, as did 400; on 256, 350
    did. When a machine falls behind, its clients raise the alarm and its relay hands matches off. Both move datagrams
    from loopback to a link that carries 110,000 a second. Killing a relay with 470 matches gave stalls of 4.7 s, with 153
    of 3.4 s, and with 101 and 113 of 324 and 356 ms. Bots that entered by a local relay, bundled on trunks, would avoid
    this. It was not built. Giving noisy hosts fewer matches did not prevent it, since the noise moves.
16. **Item 4's guess was right.** Late frames follow each machine's own stalls (0.996). Choosing the quietest 24, 18 and
    twice 15 of 48 machines did not hold the service level either: each run had one to five relays under 99.9%.
17. **A probe storm.** With two relays on each of 500 one-core machines, an idle relay sent 1.2 MB a second. Each flap was
    news, news had everybody probe, and the probes made more flaps. Creating a match took 880 ms at the median, 31 were
    refused, and 9 saved results could not be read in time, which a part reports as violations. My launcher's time limit
    also killed 40 relays in that run. Checks now have a budget (cd015d2). The next run sent 85 kB a second and created
    in 59 ms. The price is that news spreads slowly once the budget is spent; neighbours are probed regardless.
18. **One match of 1,265 was never saved** in that run. A match that loses its majority shows as a stall of 15 s or more,
    and the longest was 929 ms. So this one played on, or finished, or was never joined. Broken links give the first two,
    and results.md has the fix. That it was the cause is an inference. A part now describes each unsaved match.
19. **The fault run was repeated** with detours and the new checker. The one at 479203f had stalls of up to 603 ms between
    faults, on 66 machines; this one's longest was 461 ms, for two of London's matches, 5 s after a partition healed and
    with no takeover. I did not find its cause. Replacing a machine delayed my later faults by 36 s, which pushed the end
    of the rolling restart past the load, so that was run again.
20. **The 1,000 relays again**, at 1e3da1c, to see whether detours had cured item 18. Seven matches of 1,866 were reported lost. Five were still running, and for each, one of the
    three relays asked was unavailable. The other two had copies on disks all over the mesh. Two such relays' machines were called down and up again by their peers
    some 20,000 times each. A part always called its nearest relay, which still said that it was ready. So item 18 may have been the lab too. A part now passes over a relay whose call
    failed. I tried to repeat the run and could not get the machines.
21. **A wrong guess about those machines.** I thought that news of each return had the whole mesh probe a flapping relay, and keep it congested. Among 200 simulated relays
    a flapper sent 7,304 datagrams in 10 s, against 2,538 when calm. Ignoring news of a flapper's return made that 7,278, so it was not kept.
22. **Collapsed links, on purpose.** Item 15's violations were never all examined. With links capped far below the load on 12 relays, today's checker found none in 1,328
    matches and 720 takeovers.

The control plane was never the limit under load: 0.03 of a core a relay at 61,000 matches and 525 results a second.
Item 3's stall of 2.2 s was not found again. It fits item 15, but that is a guess.
