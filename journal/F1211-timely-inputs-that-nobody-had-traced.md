# F1211: wrong answers that nobody had traced

**Found by** [the last check of 0.7.0](last-check-of-0.7.0.md), in four simulated runs and two trials on real relays. The four runs are now traced, and no product code changed.

| Seed | Cause |
|---|---|
| 721007617 `--entries` | The auditor was wrong: [F1230](F1230-the-auditor-convicted-an-overtaken-frame.md). |
| 721014060 `--entries` | The auditor was wrong: [F1231](F1231-the-auditor-missed-a-slip.md). |
| 720024368, 723018063 `--world` | [F641](F641-a-successor-without-links.md), which is open. |

## The two lost inputs are F641

Each heir had restarted over 2.5 s before. But each still lacked one player's link, and the inputs that "reached" it came up the link that it had forgotten.

| Seed | Why the player had no new link | Why that seat led |
|---|---|---|
| 720024368 | The relay could not hear players for 1.6 s after its restart. By then the client greeted only once a second, and it had its link 24 ms before the election. | The other seat had been cut off, and called its own line bad. |
| 723018063 | One burst of loss took all ten Welcomes. The simulator counts a burst in datagrams, and that way carried nothing else. | The other seat had been paused, and its log lagged. |

So all four runs in 110,000 that lost a timely input were F641. It can cost a player all its inputs of the pause, and the README now says so. A trace now shows each new link.

**Not fixed.** Quicker greetings would narrow the first case and do nothing for the second. The cure is still to seal inputs so that any relay can read them, which changes the player protocol.
`TimelyInputs.F641OutliveATakeover...` is the test that is expected to fail.

## The two trials

- **Seed 5007.** The relay had just woken from a pause, and logged a full socket. The promises allow for a dropped datagram, but a drop is not proved.
- **Seed 4007.** A joined relay that had restarted ignored one player's direct datagrams for 1.4 s. The client had one interface, and two paths to that address under two ids.
  A relay closes a link only at a player's fifth, and the record does not show how many there were.

40,000 fresh seeds from 730000000, 731000000 (`--entries`), 732000000 (`--joined`) and 733000000 (`--world`) broke none of promises 1 to 4. Two resumed slowly (K21) and six recovered slowly (K29).

## 200 pauses: seed 5007's symptom repeats, and has two causes

A thread led 30 matches of ten, with one player of each 137 ms late. All three relays were paused together for 0.2 s. A capture, opened with the tickets' keys, said when each input reached the port.
The relays printed each link that they opened or displaced, and each unknown handle. They shared two cores with other trials, so the rows are not equally starved.

| Relay | Pauses | After which the filter dropped datagrams | Kernel's drops: the filter's, a full socket's | Unknown handles, displaced links | Timely inputs that lost their ticks |
|---|---|---|---|---|---|
| 0.7.0 | 210 | 57 | 51,999, 0 | 0, 0 | 2,851 of 228,744 |
| With the fix of [F1300](F1300-a-pause-passed-for-reading.md) | 208 | 35 | 25,517, 0 | 0, 0 | 340 of 148,743 |

Inputs were lost only in rounds in which the relay's own filter dropped datagrams, which its log calls a full socket. That is what seed 5007 showed, though its record was not at hand.
What F1300 had left is [F1511](F1511-a-wait-for-the-core-passed-for-reading.md), and with that fix 116 such pauses lost none of 57,372.

## 200 restarts: seed 4007's does not

A joined relay was the only one at its site, to which six matches of four were pinned. Every 3 s it was killed or crashed, and restarted at its address under a new id. The matches came back to it within 2 to 3 s.
Three players in four were 130 or 135 ms late, and one had two interfaces. Both runs had today's client, which has the fix of [F1232](F1232-searches-closed-a-link-in-use.md), as 0.7.0's does.

| | 0.7.0's relay | Today's |
|---|---|---|
| Takeovers, handoffs | 794, 748 | 843, 786 |
| Deliveries held to the window, and unchecked | 416,898, 246,104 | 529,477, 315,757 |
| Violations | 0 | 0 |
| Kernel's drops: the filter's, a full socket's | 175, 0 | 0, 0 |
| Links that the joined relay opened, and displaced | 9,313, 757 | 9,866, 835 |
| Its unknown handles that were from before a restart | 2,950 | 2,380 |
| Its unknown handles that it had displaced | 13 | 56 |
| The most datagrams that came for one displaced link | 1 | 1 |

The original would be some 80 datagrams for one link. A further 64 restarts of each showed the same. So displacing is common, but it took no link that was in use.
The capture shows clients greeting the restarted relay every 0.2 s, some five times for each restart, and a relay keeps four links. F1232 remains the likeliest cause, and is unproved.

**Not covered.** The relay led for only about a second of each cycle, and the machine was busy, which left over a third of the deliveries unchecked.
