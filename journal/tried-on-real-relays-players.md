# The players' fixes, tried on real relays

A tester who wrote none of them drove the real programs on loopback, through the C library and the API. Its game announces every input and order as an event, so each answer and verdict can be held to the history.
Half the clients had 0.7.0's library, and the module was built with 0.7.0's header.

**Found and mended:** [F1500 and F1501](F641-inputs-without-a-link.md), two losses that F641's fix bred, and [F1304's break](F1304-a-result-misplaced-the-blame.md) of the result's totals.

| Fix | What was tried | Outcome |
|---|---|---|
| F713 | 158 matches, through 28 kills and 15 stops. Orders around a winning shot up to 170 ms late, bursts of five on one place, four rival fills for two places, silent players, a spectator and a whole-world client in each | 792 orders got 200, 210 `match_over` and 112 `no_open_place`. The 200s were exactly the history's orders, all before the end, and every repeat agreed. No verdict, event or state differed among 1,124 clients. All 158 recordings replayed. |
| | The same on 0.7.0's relays, 30 matches | One order came after the end. Our `replay` read all 30 recordings. |
| F641 | Both standbys restart, their answers to players are dropped, and the authority is killed. Three rounds | Our client kept 216 of 216 inputs of the pause directly, 72 of 72 by a gateway and 72 of 72 by an entry relay. 0.7.0's kept 15 of 72 directly and by a gateway, and all by an entry relay. |
| | 98,600 replays of those datagrams, through a kick, a client's death and a takeover | No answer, no input twice or after the kick, and the dead player timed out. 432 of 432 inputs kept their ticks. |
| F749, F1315 | The scripts `lagging-heir-refuses-timely-inputs` and `move-keeps-a-dead-seat`, once each | 384 of 384 inputs, and 0 of 49 matches lost |
| F1263 | Six latecomers 1,100 ms away behind 560 bytes, over 700 events a second, two kills | No gap. On 0.7.0 one had one. |
| F1142 | Six latecomers behind 900 bytes | Every event, and 2,750 frames in 50 s. 0.7.0 does as well here, so this shows only that nothing broke. |
| F1140 | Twelve clients, stopped across a takeover and the end | Each final state had the right epoch. So it had on 0.7.0. |
| F872 | Spectators behind 64, 100 and 200 bytes, with a gateway | Ours turned to it and caught up, 6 of 6. 0.7.0's got no event, or fell 9 s behind. |
| Booking | Nine seats of that busy game | 18.5 MiB booked for each, and under 6 MiB used. All was released at the end. |
| F1311 | Dialects 0 and 1 listed, then 0 removed. Tickets from a creation, its repeat, a reissue after a kill, a fill and the spectators' route, each for six kinds of client | All 60 played or were refused as docs/client.md says. |
| All | `tidewater-audit --matches 16 --episodes 8`: seed 1500 with `--entries` before the mends, and seed 1501 after | No finding |

`restarted-heir-drops-timely-inputs` still cannot set its case up. A deaf client loses a quarter of its inputs with either library (F1400).

**A false alarm.** F872 first seemed not to work at all. Loopback hands a segmented send to the firewall whole, so a rule on length dropped the small answer with the large one. Turn `tx-udp-segmentation` off for such a trial.

## The changed checks

| Check | Verdict |
|---|---|
| Audit, `verdict-has-grounds` | **Too loose.** An order that got only 503 excused every later refusal of that ticket, and a late repeat of a 409 all before it. Now the order must have been possibly undecided at the time. Two new cases failed first. The exception was also missing from docs/promises.md. |
| Audit, `figures-follow-history` | It is 0.7.0's again. |
| "Too far ahead" | The looser limit is right, since a player may be two windows ahead of a clock that ran to the end of the pause. But **nothing tested either limit's edge**. `RefereeTest.AStampMayBe*` now holds both to the tick. |
| `UnsealedOrders.AreNotKeptWaiting*` | **Weaker.** It kicked a bystander, where the old one kicked the player who keeps undoing the end. It now does both. |
| `Orders.*` | Stricter about when the ticket changes, but it had dropped its check that the player waits meanwhile. Restored. |
| `WithdrawnPresence.ATimeOutAndAReplacement` | **It had lost the newcomer's join.** A new test withdraws one after the order is enacted. |
| `LateOrders.*` | Stricter: the expected failure is now demanded. |
| `Blame.*` | Sound. The bounds on loss leave out both 0 and the undiluted figure. |
| `Starving.F872SoItIs*` | Sound. The old line passed no Hello, and has a test of its own. |
| `WithoutReceipts` | Sound. It now drops what it cannot open, which could only make its stories fail. |
