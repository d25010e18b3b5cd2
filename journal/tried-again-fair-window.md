# The fair window, tried again

Somebody who had not written [the fair window](fair-window.md) tried it on the real programs. The rule held against sustained lateness by every way in.
The trouble was around it: the audit had not been told of it, released clients that sit ticks out are misled by it, and silence is free in some games.

The machine was shared and busy, and each figure is from one run. The four trials that compare releases were void for stolen time, so each pair ran at once on the same four cores.

## What held

**Duels.** In Breach, the player who fires only once it has seen itself killed won 0 of 13 at each of the leads 0, -60 and -130 ms. That script does not print whose inputs kept their ticks, so the players below were counted for that.

**Honest players.** Eight matches of ten played for 60 s. The run with faults had two kills, two pauses and a drain, which made 32 takeovers and 40 handoffs on each side. Each cell gives 0.7.0 and then today.

| | Frames a second | On their tick, % | Verdict p99, ms | With faults: frames | On their tick | Verdict p99 |
|---|---|---|---|---|---|---|
| Wired | 60.0, 60.0 | 100, 100 | 13.4, 13.1 | 60.0, 60.0 | 100, 100 | 36.8, 36.8 |
| Wi-Fi | 59.7, 59.7 | 100, 100 | 46.3, 46.7 | 59.6, 59.6 | 100, 100 | 62.3, 62.5 |
| Mobile | 50.9, 51.0 | 99.72, 99.67 | 206.4, 212.5 | 50.7, 50.8 | 99.70, 99.72 | 220.8, 220.3 |
| Satellite trace | 59.0, 59.0 | 100, 100 | 47.7, 47.6 | 59.0, 58.9 | 100, 100 | 62.2, 62.5 |
| 150 ms of jitter | 25.9, 25.9 | 100, 100 | 213.2, 213.9 | 25.8, 26.0 | 99.75, 99.74 | 242.4, 242.2 |

Every median verdict was within 2%. Mobile's p99 in the calm run was 3% worse, and the author's two runs had 0.5 and 3%, so that may be real.
These figures leave out the second after a fault. Counting it, the longest wait for a frame was 430 and 433 ms, and at a handoff 40 and 41 ms. How long a player stays held back after a stall of its own was not measured.

**Late players.** A small program on the public client library played Kickabout. It counted the inputs that kept a tick which the client had already seen, in a frame, a confirmed state or an event. It left out the first 5 s, in which the allowance is spent.

| Player | Inputs for a tick that it had seen |
|---|---|
| 60 or 100 ms late, on a relay of 0.7.0 | All 1,200 |
| 2, 4 or 8 ticks late, with views or the whole world, with either release's client | None |
| The same, rejoining every 1.5 or 3.3 s | None |
| The same, direct or behind entry relays, while its authority was killed and the match later came back | None |
| 4 or 8 ticks late, through a gateway by WebSocket | None |
| Silent, and then an input for 5 ticks before its head | None: all 40 were refused |
| A punctual input, and then one 5 ticks late, in every 12 ticks | None |
| 4 ticks late for 0.5 s in every 10 | 5%, a mean foresight of 3.2 ms |
| 8 ticks late for 0.2 s in every 10 | 2%, and 1.9 ms |
| 3 ticks late for 0.3 s in every 2.5, which is past the allowance | 3%, and 1.5 ms |
| Waits to see one tick in every six | 17%, and 2.8 ms |

So the manual's bound of 4 ms held. The always-late players kept every tick, but for one input at the kill of some who were 8 ticks late.
Late and jittery clients of 0.7.0 kept their frames, their worlds never mismatched, and no screen went backwards. With 150 ms of jitter, a screen of views stood still for up to 81 ms in a calm match, where with a relay of 0.7.0 the longest was 19 ms.

## What did not

**F1823: the audit failed on sound relays.** One seed gave 33 findings in 77 matches. The audit shares no code with the lab, so it still took a head for the time at which a frame was made.
Of the findings, 25 said that another player's frame lacked an input whose verdict had come with a held-back head. The other 8 said that `match_over` had come too early, by that same head.
A verdict now binds other players' frames from the newest head that the match can have had. The player's next accepted input bounds that, so a punctual player is judged as before, except at its last input and around a takeover.
The same seed then had no finding in 74 matches, and the audit's own test still caught every forgery.

**F1822: the lab's checker excused too much.** It rightly stopped ordering a held-back frame among other players' by its head. But it also excused the late player's *own* next frames, for about a round trip, if they lacked an input that it had been told of.
A player's heads never fall, so those are in order, and are now held to it. The checker's tests had missed this because their inputs are submitted at the very instant of the frame before.

Two smaller excuses remain, both found by reading. The lab's checker does not order a player's two frames with the same head. The simulator's auditor dates every verdict by the newest head that it has seen, which is a little later than before for a punctual player behind another relay.

**F1820: a client of 0.7.0 that sits ticks out becomes late.** After 30 heads without an input it sets its clock by the heads, which are a window old by then. The others in these matches sent every tick, and the round trip was 20 ms.

| It sends | Late inputs, on a relay of 0.7.0 | Today | With today's client |
|---|---|---|---|
| One input in 45 ticks | 0 of 27 | 27 of 27, by 8 ticks | 0 of 27 |
| Every tick for 2 s, and then nothing for 2 s | 1 of 600 | The first 10 of each bout | 1 of 600 |

The first never recovers, since the heads undo each lead. None was refused, with up to 35 ms of jitter and no loss, but 8 ticks leaves no time for a second copy. A game that discounts late shots, as the manual suggests, would discount all of these.
The relay cannot repeat a lead to keep such a clock right, because that client takes only one for each input.

**F1821: silence is free unless most others send every tick.** That is by design, but the manual's list of what a cheat can still do left it out. A player who sent nothing, and then an input for 6 ticks before its head once in 46 ticks, was never held back: all 39 undid 7 ticks that it had seen.
It worked among players who send one tick in six, against one opponent who sends two ticks in five, and for two such cheats against one who sends every tick. The manual now says so.
