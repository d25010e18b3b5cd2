# Trials across machines, and what limited them

The figures are in docs/scale.md. The fault runs and the first load runs were at ee21a4e, and the rest at about 37e914b.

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
   one match allows stragglers. So one unreachable relay holds it down. Results stay readable. It is not fixed, and it matters because
   the recipe for removing a relay waits on that flag.
8. **One match of 4,157 was lost** there. Its seats were Los Angeles, Lima and Sydney, and the kill of that Lima relay
   fell in the same second as the destruction of Sydney. Three seats outlive one failure at a time.
