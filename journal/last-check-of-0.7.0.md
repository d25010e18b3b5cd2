# The last check of 0.7.0

Models ran all of this. Testers who had not written the code tried most fixes on real relays, and found several regressions among the last fixes. Their files say what became of each.

## A record under load and faults, at aa892383

This is the tester's own report. The fixes F1207 to F1209, F1123, F1141, F1142 and F1205, and later parts of F1101 and F1204, came after it.

A tester had 35 minutes and four cores, which CI's builds also used at a lower priority. All relays were the unchanged program, as separate processes.

One wrong answer repeats: after a pause, a result's times can be up to 2 s early. Spectators can wait many seconds on saturated cores. Release 0.6.0 has both.
No run lost an acknowledged input or a saved result, or showed two histories. One running match was lost, on cores that were overloaded on purpose. One timely input lost its tick, and I could not find out why.

### Meshes under faults

Twelve runs of the ledger checker, one at a time, with 60 to 100 s of faults each: 1,489 matches, 123 faults and 310 million checks. Eight held and four failed.
The checker caught every lie that was put into its own records. A seed picks the faults, but not the threads' timing. Stalls are times that the load itself was held up for 50 ms or more.

| Seed | Mesh | Faults | Matches | Faults run | Stalls | Outcome |
|---|---|---|---|---|---|---|
| 5001 | 6 sites, entry relays, 128 Hz | A random mix | 153 | 14 | 66 | Failure 2 |
| 5002 | 4 sites | Kills with own, old and empty disks, pauses, cuts, drains | 113 | 14 | 0 | Held |
| 5003 | 3 sites, 3 joined relays | Joined relays restart and take over, with cuts and pauses | 80 | 3 | 0 | Held |
| 5004 | 4 sites, 128 Hz | Kills with own, old and empty disks, drains | 18 | 12 | 0 | Held |
| 5005 | As 5001 | Kills, rolling drains, bursts | 132 | 5 | 4 | Held |
| 5006 | 5 sites, 5 seats, 2 joined, flawed games | A random mix | 95 | 13 | 0 | Held |
| 5007 | 3 sites, 2 joined | Joined relays restart, with late trunks, drains and pauses | 87 | 7 | 3 | Failure 3 |
| 5008 | 3 sites, 30 Hz, short matches | Lost, old and slow disks, removals, kills during saves | 430 | 13 | 0 | Held |
| 5009 | 4 sites, entry relays | Overlapping faults, partitions, blackouts, old disks | 116 | 13 | 3 | Held |
| 5010 | As 5001, beside four spinning processes | Kills, drains, starvation | 85 | 10 | 58 | Failures 2, 4, 5 and 6 |
| 5011 | 3 sites | Pauses, with kills and drains | 86 | 13 | 2 | Failure 1 |
| 5012 | 4 sites, 2 joined | Overlapping faults, and those of 5007 | 94 | 6 | 1 | Held |

Seed 5010 was also run once on 0.6.0, with 95 matches and 9 faults. It had 21 long waits of spectators, one lost match, 5 refused creations and 2 look-ups that missed an order. I did not trace those.
The trials of failure 1 shared the cores with the upgrades, and with the first 40 s of seed 5002.

### Upgrades from 0.6.0

All 12 held (seeds 501 to 512), four at a time, with a core each. The meshes had 1 to 7 relays that hold seats; seven had a retention, five an entry relay and three a joined relay.
Seeds 507 to 512 also edited the old mesh just before the upgrade. Each run then did random upkeep, such as restores, wipes and removals, and read back results, recordings, orders, creation ids and the feed. No players were connected.

### Every failure

1. **A pause misdates results (R21). It repeats, and 0.6.0 has it.** Matches that start or end at a relay in about the second after its pause can be dated up to 2 s early, for good. One ended before it started.
   The script `pause-misdates-result` showed it in 5 of 36 results, in 15 of 57 on 0.6.0, and in 0 of 57 with no pauses. A lone relay showed it in 0 of 5 on each release, which is too few to say anything. Seed 5011 met it unaided, after a pause of 1.5 s.
   The cause, from reading: the disk thread stamps the calendar, and `Context::finish` pairs that with the control thread's later time. Stamping both clocks together should cure it. It is now fixed as F1207.
2. **Spectators wait on saturated cores (S7). It repeats, and 0.6.0 has it.** Three waited 5 to 7 s in seed 5001, and six waited up to 14 s in 5010. None did in 5005, on the same mesh with few stalls.
   Once a relay kept a spectator with no delay waiting for 11 s, and a later relay served it in 0.2 s. The cause is not proved. Relays in both runs believed in false limits of their links, down to 32 kB a second, which may hold the log's stream back. It may be the 5.6 s of F891. There is no separate script.
3. **A timely input was moved (C4). Once, in seed 5007, and unexplained.** It reached the authority 144 ms after its tick was due, about 55 ms after that relay woke from a pause. The verdicts show that the relay counted only the next datagram, 15 ms later.
   The relay logged a full socket within 2 s, and a race in the checker had cleared its excuse for that. But another player's datagram got through 2 ms earlier, so a drop is not proved. Seed 5011 aimed at it and did not repeat it. Not run on 0.6.0.
4. **A seat was replaced too slowly, and the match was lost (C18, C14). Once, in seed 5010.** After a kill the match lacked a seat for 3.5 s, while three others were whole within 0.7 s. A second kill then took its majority, which C14 allows.
   Other replacements in that run took up to 7.5 s. I did not find out why. The same run on 0.6.0 also lost a match.
5. **Two waits of 1.04 and 1.08 s (C12), in seed 5010.** Both were spectators', with no change of authority, on overloaded cores. Not traced further.
6. **A false conviction (C4), in seed 5010.** By the leads that the authority reported, the input was 150.6 ms late. The checker's estimate was 8 ms out, since every frame left late.

### An earlier lead did not repeat

In another tester's seed 4007, four timely inputs lost their ticks when a restarted joined relay ignored a player's direct datagrams. Seeds 5003, 5007 and 5012 aimed at it. A scan that finds the original in its old record found nothing in the 905 steady connections of 5007.
That does not clear it. The client still keeps a path for each id at one address, and a relay still closes one of a player's links at the fifth.

### Not tried

Leaping clocks, power loss, full or damaged disks under play, gateways, TLS, AF_XDP, old clients, the upgrade with two meshes or with players, going back to 0.6.0, packages, and anything of scale or of more than a few minutes.

## The outside scripts

All 238 ran at 0ab271d5, two cores each, on a busy machine: 226 held, 3 showed and 9 did not set up.

| Scripts | Outcome |
|---|---|
| `fill-in-seat-loses-match-with-site`, `k32-saving-waits-for-homes` | Show F710 and K32, which are open. |
| `k25-links-at-a-third` | Showed a wait of 5.2 s. In three more runs on three cores the longest was 1.7 s, where 0.6.0 beside it had 1.8, 1.8 and 3.4. |
| Three that need four cores | Hold on four, at 5cd91f36. |
| [The four](last-check-of-0.6.0-scripts.md#the-four-copies) that did not set up on 0.6.0 | Their copies hold. |
| `restarted-heir-drops-timely-inputs` | The restarted relay no longer wins. A copy that judges whichever does holds. |
| `rebinding-breaks-webtransport` | Needs the browser package, which that build lacked. |

A run on a86f02eb found [F1200](F1200-a-deferred-input-was-stepped.md).

## Leads that nobody followed

- Relays died of `SIGBUS` on a full ext4 with blocks of 1 kB, but not of 4 kB.
- On two sites, a pair's site-mate is seated only 4 s after its standby's crash.
- `Allowance.OneThatWasFoundIsForgotten*` fails on 5 of 16 other seeds, and `BadLines.FullMatchesTakeTurns*` on 1 of 24.

## Seeds

These fresh seeds ran at commit 5cd91f36, or 33b580d1 for the last three columns. None lost an acknowledged input, a saved result or a recording, or forked a history.

| | Plain | `--entries` | `--joined` | `--world` |
|---|---|---|---|---|
| First seed | 720000000 | 721000000 | 722000000 | 723000000 |
| Seeds | 50,000 | 20,000 | 20,000 | 20,000 |
| **Failed** | **4** | **8** | **2** | **7** |
| A timely input lost its tick (F641) | 2 | | | 2 |
| Convicted wrongly, by checks that are now mended | | 2 | | |
| Resumed after 1.0 to 1.9 s (K21) | 1 | 2 | 2 | 2 |
| Resumed after 7.3 s, on a very bad line (K21) | | | | 1 |
| Too few frames after the healing (K29) | | 4 | | |
| Too much traffic then (K29) | 1 | | | 2 |

Each below is `tidewater-lab sim --seed N`, with its option. In all four that lost a tick the heir had restarted (F641), and 721007617 and 721014060 were
the auditor's mistakes: see [F1211](F1211-timely-inputs-that-nobody-had-traced.md). The rest were not traced to a cause.

```
720005392: window: player 1's seq 74 reached the authority of epoch 3 125301 us late, and lost tick 86, though the inherited log had closed only 83 (at 5.4674 s)
720024368: window: player 1's seq 98 reached the authority of epoch 3 before its election, and lost tick 121, though the inherited log had closed only 111 (at 5.1047 s)
720028134: recovery: 8000 ms after the last fault, 394012 bytes a second are sent, where 130580 were (at 20.8410 s)
720030781: saved and resumed: player 0 of 00 did not play for 1053 ms, though a majority could talk (from 4.2611 s)
--entries 721000178: saved and resumed: player 2 of a6 did not play for 1216 ms, though a majority could talk (from 3.1717 s)
--entries 721007617: once: head 141 of epoch 2 does not have player 0's seq 96 once, at tick 134 (at 4.4436 s)
--entries 721009725: recovery: 8000 ms after the last fault, player node 5 gets 36 frames a second, and had 77 (at 19.0942 s)
--entries 721014060: window: player 1's seq 58 left 138535 us after tick 184 was due, and was applied 6 ticks late (at 9.6482 s)
--entries 721014237: recovery: 8000 ms after the last fault, player node 7 gets 47 frames a second, and had 77 (at 15.2609 s)
--entries 721017438: saved and resumed: player 24 of de did not play for 1126 ms, though a majority could talk (from 3.7255 s)
--entries 721018037: recovery: 8000 ms after the last fault, player node 7 gets 32 frames a second, and had 77 (at 17.8184 s)
--entries 721019230: recovery: 8000 ms after the last fault, player node 10 gets 30 frames a second, and had 41 (at 18.1569 s)
--joined 722000062: saved and resumed: player 0 of 8c did not play for 1262 ms, though a majority could talk (from 2.5023 s)
--joined 722013759: saved and resumed: player 0 of be did not play for 1910 ms, though a majority could talk (from 2.5238 s)
--world 723000062: saved and resumed: player 0 of 60 did not play for at least 1151 ms, though a majority could talk (from 2.7046 s)
--world 723002909: window: player 1's seq 57 reached the authority of epoch 3 before its election, and lost tick 60, though the inherited log had closed only 57 (at 3.8371 s)
--world 723003198: progress: player 5 of d6 did not play for 7349 ms, though a majority could talk (from 22.0675 s)
--world 723004531: saved and resumed: player 0 of 6d did not play for 1071 ms, though a majority could talk (from 2.2531 s)
--world 723009400: recovery: 8000 ms after the last fault, 821748 bytes a second are sent, where 473432 were (at 16.2580 s)
--world 723016081: recovery: 8000 ms after the last fault, 754800 bytes a second are sent, where 368311 were (at 15.2682 s)
--world 723018063: window: player 1's seq 54 reached the authority of epoch 4 before its election, and lost tick 70, though the inherited log had closed only 69 (at 3.7273 s)
```

Of the seeds that failed on 0.6.0, 661010252 (`--entries`) still did when it was last run. So did 681000835 (`--entries`), 700002170 and 700014365, of later sweeps.

## A second check, at 5d2bc9aa

Three new testers ran for an hour, after CI had [refused that commit](F1220-a-trial-blamed-relays-for-its-machine.md). Five more tried the fixes that followed.

The record had 20 runs (seeds 6001 to 6019), 2,835 matches and 313 faults. None lost a saved result or showed two histories. Seven runs failed on other counts, by the tester's reading:

| Seed | Failure | Reading |
|---|---|---|
| 6002 | A match was lost | F201 |
| 6004 | 20 creations got `no_room` | Busy cores. A run with no stalls held. |
| 6005, 6018 | 5 verdicts came before their frame | The final confirmed state came first |
| 6013 | One late input, and 46 clients closed as unreachable | Probably the checker's estimate. The closings followed losses that are allowed. |
| 6017 | A gap in events, after a kill at the save | Probably allowed, but not confirmed |
| 6018, 6019 | Nine waits of over a second, and a spectator's of 6.9 s | The load itself was stalling. Not run again. |

The clients' tester ran 87 trials with 1,840 clients, and found F1260 to F1262. The operator's tester ran 35 upgrades from 0.6.0, which held, and found F1224 and F1250 to F1252.
The testers of the fixes found F1226, F1233, F1244 and F1245, and the reason to undo the fix of F1262. Nobody but their authors tried the fixes of F1225, F1226, F1233, F1244 and F1245.

Leads that nobody followed:

- A player on a path of 300 bytes that missed 4.5 s across the end once lost its last 33 events, and closed 30 s late.
- On a path of 400 bytes that is 700 ms long, a late spectator waits over 9 s for its first event.
- Disks that filled during upkeep often evicted recordings, once 435 of 484.
- Seed 730009425 had 2 frames a second after its faults, where it had 36 before them.
