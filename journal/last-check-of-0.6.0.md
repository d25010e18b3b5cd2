# The last check of 0.6.0

A tester who wrote none of the release, but for F690's mend below, held real relays to the brief and the manual. A first pass ran on 0060b48b, so that there was time to mend what it found.
All of it then ran again on **7eedc136**, which the figures are for unless they say otherwise. Each run had four cores of a 32-core virtual machine, which other work shared, at a load average of 40 to 100.

**No acknowledged input, saved result or recording was lost, no history forked, and no expired result came back. But three of the audit's nine seeds failed, and five times players waited over a second, at most 1,277 ms.**

## What was run

| Run | What | Size |
|---|---|---|
| Sweep | `audit/sweep`, from seed 880000 | 3,820 matches, 91 million checks |
| Mixed | Five listed relays 14 to 44 ms apart, each with its own monotonic clock. Three entry relays, gateways, and in two runs three joined relays. One run had a retention of 50 s. Relays were killed, paused, cut off either way, made lossy, drained, and restarted on old or empty disks. Games' children were killed (145) and paused (35). | 3 runs, 277 matches |
| Drains | Four relays, or five and three joined, up to 84 ms apart. Each drain met another relay's kill, restart, pause or cut, just before, during or after (W11, F650). | 2 runs, 213 matches |
| Calendars | A retention of 15 s, with two of five calendars 12 hours ahead, or behind. Those two were split off for up to 22 s, and disks were old or empty (F487, F610). | 2 runs, 1,644 results, 39,899 reads |
| Marks | A lone 0.5.0 emptied its 40 copies. The mesh was upgraded, and shrunk to that relay by the manual (F488, F611). | All 40 read back |
| Regions | Four sites over 60 ms apart: nearly empty with one dead, and filled by one region's players (F422) | 38 of 38 created. The full mesh refused within 1.1 s. |
| Upgrades | Both of the manual's ways, from 0.5.0 in play, with and without a retention. Then 0.5.0's backups were restored, or its relays removed. One mesh went back to 0.5.0. | 4 runs, 1,163 results, 1,328 replays, 52 reads from 0.5.0's cursors |

The mixed and drain runs ended by killing every relay, emptying a disk, and reading everything back. Their game's view holds a digest of each player's inputs and their ticks, which the player compares with its verdicts.
A third of their matches each had modules of ABI 2, 3 and 4. Most native players had lossy, late or restarting lines. As a control, all relays were killed in play, and the rig reported those losses.
The rig is not in the tree.

F654's mend (64e6ad6f) was the only later change of behaviour. Three more runs had it, and are in none of the totals. One made about 3,000 downloads through 33 drains and restarts, and none was wrongly refused.
Another repeated a mixed run. The third was the audit's seed 880008, whose recordings all held.

## The promises

| Promise | Evidence beside the sweep | Outcome |
|---|---|---|
| 1. Once | 3.1 million acknowledged inputs, each in the final digest at its tick | Held |
| 2. Window | Each input had one verdict, in order. Only the sweep judged arrival times. | Held, within W6's excuses |
| 3. One history | 3.0 million confirmed states and events agreed among players, spectators and results | Held |
| 4. Order | Ticks rose, and no native client's correction passed the window | Held |
| 5. Saved | 17,990 reads. All 490 played and 1,103 empty matches that got a `201` were saved. | Held |
| 5. Resumed in a second | 132 faults | **Missed**: F694, F695, K21 |
| A live match is never denied | 20,281 look-ups | Held |
| A drain costs nothing, and exits with 0 | The longest took 29 s, with joined relays and a second fault | Held |
| Orders happen once, fills never share a place, and a revoked ticket is out | 2,450 orders, each sent twice at once | Held |
| A repeated creation gets the same match | 640 repeats, some racing, and more after each save | Held |
| A limited token sees no other game | 1,960 calls, results, and three tokens' feeds | Held |
| The feed misses no ending | Four readers in each run | Held. Seven matches that nobody was given were fed as lost. |
| A recording replays to its result | 1,140 replays | Held |
| Expiry is neither early nor undone | The calendars, a mixed run, two upgrades | Held |
| Every transport keeps the promises | 554 players through entry relays, 554 with UDP blocked, and in Chromium 84 on WebSocket and 84 on WebTransport | Held, but see F695 |
| The whole world is the relay's | 768,185 predicted frames, no mismatch | Held |
| Spectators get the history, no sooner than their delay, and nothing hidden | 638, of which 84 in Chromium, whose delay was not timed | Held |
| 0.5.0's clients, modules and data work | Over 1,000 players and spectators with its library; the upgrades; the tests' folders from 0.2.1 and 0.5.0 | Held |
| A mesh with room takes a match | Regions | **Missed** in the sweep: K16. See also F691. |
| An empty match ends in a minute | | **Missed** once in the sweep: F693 |

## Every failure

| Where | What | Since |
|---|---|---|
| First pass | **F690.** With a one-site region dead, a mesh of ten matches refused 5 of 16, as "short of datagrams: uses 500 of 0". 0.5.0 took all. F422's bound on guests' entry sites held on idle threads. | Mended: a match is no guest while its whole region is down, and the refusal gives its cause. |
| First pass | **F691.** The same bound refuses a *full* region's matches at idle threads. | Open, with a test. To lift it at light load would unbound the peers of a thread that then fills. |
| First pass | **F692.** Five of five expired results came back at a relay that started alone with its calendar set back. | [Mended](F487-a-date-that-has-passed.md). All five are now `unavailable`. |
| First pass, seed 770005 of five | The audit blamed a frame for inputs that a successor had added to a hung game's final state. | The audit's error, and mended |
| First pass | After a client's outage of 1.5 s, `corrected_view` was of another tick than `mistaken_view`. | The rig's error: `client.h` allows that where prediction starts again. |
| First pass | Three upgrades failed: no backup of the entry relays for going back, a mesh file that not all relays got, and a program rebuilt in mid-run. | The rig's errors |
| Seed 880001 | **F693.** An empty match ended 70.1 s after its last frame, where the audit allows 70. Its players were timed out late, probably since its authority changed twice and was then killed. | Open, with no test |
| Seed 880001 | The audit found no grounds for a `match_over` verdict, while all relays were starved. The verdicts beside it show that tick 426 was due, of a match that ended at 407. | The audit's error: it goes by the frame's head, 406. Not mended. |
| Seed 880007 | **F694.** At the end of two hung games, players waited 1,099 and 1,158 ms. One's authority was paused meanwhile. Steps took 200 µs, on AF_XDP. | Open, not traced, with no test |
| Seed 880007 | Four creations got `no_room`, with threads waiting for a core. | K16 |
| Mixed | **F695.** Three WebSocket players of one match waited 1,002 to 1,004 ms as a standby with a gateway drained. Three players of another waited 1,113 to 1,121 ms, 1.6 s after a relay that did not lead it crashed. | Not explained, with no test. In 17 more drains, no player with the new native library and a clean line waited 350 ms. The second did not recur with the same faults. |
| Seed 880008 | A player waited 1,277 ms, from 0.1 s after every relay had been starved. | K21 |

## Changed checks, read a second time

| Check | Judgement |
|---|---|
| The fleet's verdict | **Weaker.** It excuses waits by the bots' own lapses, though it lists them, and never shortens a wait for a confirmed tick. Its backend also waits 9 s, not 4, and ends matches gradually. |
| F611's test | **Weaker** when its kill became a drain. The kill is back beside it, expected to fail. |
| A result of an outage, with its relays restarted together | **Weaker**, by F692's design: it is `unavailable` until most sites are back. |
| `LostGames.WithALongPastToStep...` (new) | **Eased after it failed,** from a stall of 2 s to 300 ms, and without its table. The stall was not traced. The table's case is now F355's expected failure. |
| `BadLines.FullMatchesTakeTurns...` | Unchanged, but a few more bytes in a message had flipped it, and the cause is not mended. |
| The checker, on a skipped epoch (F435) | As strict as the promise. It needs that authority's own report, and still convicts one that had the input. |
| The simulator's auditor, on a slip; the audit, on a hung game's last tick | As strict as the promise. The first has no test of its own. |
| The simulator's watchdog, on a drain | Slightly weaker: it misses a seat that was wrongly let go, if its relay lingers a second after the other seats die too. |
| Its recovery, without sporadic straying | Fair, since that is a fault. It was changed after a seed flipped. |
| The model; the frozen tab's wait; the tests of marks, tokens, stores, late players and games' children | As strict, or stricter. The model's change is a comment. |
| Four outside scripts | As strict in their verdicts. One variant's set-up no longer proves that its results had expired. |

Three things had been called beyond any design.

- **A calendar set back** was not. The relay cannot tell that from a short restart, but it can say `unavailable` for both. That became F692.
- **F653** is not shown to be. The peers' next pulses could tell a leap from a pause, or both could count as a slip. Neither was built.
- **One 0.5 backup on two relays** stands. That format names no disk, and to distrust two marks would bring expired results back.

## Not covered

- Leaps of a monotonic clock (F652, F653) ran only in the simulator. Nothing shows that the drains met the exact races of W11 and F650.
- F654's own race was not met. Its mend makes it rarer, but a piece that moves during both searches can still be missed.
- The window was not judged behind entry relays or gateways. Players on bad lines were not held to the second.
- The full regions were short of datagrams, not cores, and had no players. The overflow left two of three other regions room for their own.
- What 0.3 and 0.4 stored, and their clients; loss of power; five seats; TLS on the API; other browsers; real networks; scale.
