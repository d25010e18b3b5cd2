# The last check of 0.8.0

A model that wrote none of the code ran this, in 100 minutes on eight cores that builds and the simulator also used. All relays were the unchanged program, as separate processes.

**No run lost an acknowledged input, a saved result or a recording, or showed two histories.** The upgrade from 0.7.0 lost nothing. The check found one regression, which is mostly mended, and two older faults.

| Id | Find | On 0.7.0 | Now |
|---|---|---|---|
| F1872 | The file `layout` has no checksum. A rotten byte in a site's name passed for a renaming, so the relay refused to start. | It starts | An illegal name now makes the file unreadable, and the relay starts and catches up. A byte that rots to another legal letter still stops it, and has an expected-failure test. |
| F1870 | Beside a file transfer, relays still find false limits of their links. Five of eight runs refused a creation, 7 of 87 in all. | 25 of 76 | Open. An expected-failure test shows such limits on a model of the queue. That this is the real runs' cause is not proved. |
| F1871 | A mesh's only entry relay never finishes a drain while matches keep being created through it, so a rolling upgrade stops there. | The same | [The relay now says so](F1945-results-that-were-not-read-back.md). |

## What ran on which commit

| Commit | What ran |
|---|---|
| 5782fb59 | All 248 outside scripts, 9 ledger runs, 9 audits and 8 upgrades |
| 3a2e421f | The tutorial, from both Debian packages, unpacked in another folder |
| 7a2740b0 | 228 scripts, 8 upgrades and 4 full houses |
| 2c222b18 | 2 ledger runs, 2 upgrades with the new `backup` and `restore`, and the rolling upgrade |
| 80c921b0 | 155 scripts, 8 ledger runs, 10 upgrades, 4 full houses, `fairness.toml` and `restarts.toml` |
| 074806e5 | 3 upgrades, and the tutorial from a plain folder |
| 1b44987d | 4 audits, 3 full houses, and F1872's mend |

I meant eight of the first audits for later commits. But the audit has the relay's path compiled in, and that path held 5782fb59. I noticed only from a version in a log, and then ran four of them again.

## The promises

The ledger checker made 19 runs, with 1,653 matches, 204 faults and 235 million checks. The meshes had 3 to 6 sites, 3 or 5 seats, entry, private and joined relays, 30 to 128 Hz, flawed games and leaping clocks.
Fifteen held. In 17 runs it caught every lie that it put into its own record. In the other two it missed one of 26, a confirmed tick that did not rise, and I did not find out why.

On 5782fb59 eight audits finished, with 3,886 matches and 170 faults, and five of them held. On 1b44987d all four held, two of them on AF_XDP, with 1,886 matches, 85 faults and 45 million checks.

| Promise | Evidence | Outcome |
|---|---|---|
| Once | The ledger against each replayed recording; the audit; the trials | Held |
| Window | The same, and the scripts that capture packets | Held. Three convictions were false (failure 1). |
| One history, and order | The ledger, the audit and the trials | Held |
| Saved on two sites | The ledger reads the disks when "saved" is first heard. The audit kills every relay and empties a site. | Held |
| Resumed within a second | The longest wait after a single fault was 732 ms on 1b44987d. | Missed in two audits of 5782fb59 (failures 3 and 4) |
| A match is lost only with its majority | The ledger, the audit and the scripts | Held, but for F710 |
| Orders, fills, creation ids, tokens, the feed, recordings and spectators | The ledger and the audit | Held |
| A drain costs nothing, and expiry is final | The audit, the scripts and the upgrades | Held, but see F1871 |
| A relay comes back on a damaged disk | The audit's corrupt disks | Missed: F1872 |
| A full mesh keeps the five promises when its busiest relay dies | Eleven full houses on sockets and AF_XDP, with three games and 2 to 13 million inputs each | No violation |
| A player who keeps coming late sees no tick that it could still play | `fairness.toml`, judged by the lab's own checker | No violation |
| What 0.7.0 stored opens whole, and its clients and games play | The upgrades below | Held |
| A mesh is upgraded and taken back relay by relay | The rolling upgrade below | Held, with two entry relays |
| The package runs the tutorial | Each block as printed, with the checkout hidden and `bot` for `play` | Held. Rubble's trial missed the service level on these cores, as the page allows. |

The full houses say nothing about capacity, because their bots had only four shared cores. Seven of the eleven missed the service level, and in four of those the bots ran over 400 ms late.
One seed on 1b44987d had 99.19% of frames on time with late bots, and 99.98% two minutes later with punctual ones.

## Every failing record

1. **Three inputs were convicted of losing their ticks at 143 to 145 ms (ledger seeds 8008 and 8014).** The checker dates a tick by the promptest frame, and over long trunks the gate delays all of them.
   By over 500 leads that the authority reported around each, which agree within 0.2 ms, the inputs came 151, 156 and 157 ms late. The last release's check met the same error.
2. **Thirteen players closed as saved without the final state (8021 and 8033).** One had lowered its frame rate, and the authority was killed 50 ms after the final tick. Twelve were in a partition of 22 s. In the two of them that I traced, the match was saved over 13 s before it healed.
   The client's page allows both, as 0.7.0's did. Each had its verdicts, its events or a gap, and the result.
3. **Four waits of 1.0 to 1.2 s (audit 882001, `--step-us 200`).** They began within 1.4 s of the end of a starvation of every relay, on two shared cores that stalled 402 times. This looks like K21, but is later than its row says. That shape was not run again.
4. **One wait of 1.5 s (883002, AF_XDP).** A game hung, and its authority was paused 0.3 s later. That is F694 with a second fault.
5. **A match was born with two seats on one site (883005).** Its founder was deafened and paused during the creation. On waking it heard both relays of one site 20 ms before any of a third site, and it answered `whole: false`, which was true.
   The manual allows a site to fill in. The audit's excuse counts only sites that were struck, so it can convict this again.
6. **A relay did not start on a corrupt disk (883006).** This is F1872. After the mend the same seed held, and three relays logged `layout_unreadable`.
7. **Some recordings downloaded with other bytes than before:** one in an upgrade, and five in a rolling one. My check was too strict, since the manual promises the same items and not the same sections.
   The first had overlapping pieces, and still replayed as verified. In the next rolling run I replayed both downloads of the five that differed, and each pair gave the same output.

## The upgrade from 0.7.0

A mesh of 0.7.0 with five relays on four sites made about 125 results, with recordings, creation ids, orders, a limited token and saved feed cursors. It hosted 0.7.0's builds of Skyline Brawl and Lantern.
It was then upgraded by the manual, either paused or by two meshes with matches running on both. Variants had an entry relay, a joined relay, a retention, a site that 0.7.0 had renamed, and the bundled game.

Each result was then read through every relay, each recording was compared and replayed, and each creation and order was repeated. Every cursor had to give every later ending, and never `missed`.
Then every disk of 0.7.0 was drained and dropped, and all was read again. Three readers asked throughout, and accepted only a success, `503` or no answer. Both client libraries played on both releases, and their verdicts matched the results.

**Thirty of 31 runs held, and the other is failure 7.** Nine went back to 0.7.0 from backups, six of them with `tidewater backup` and `restore --for-earlier-release`. Those six then lost every disk, and restored 0.7.0's backups under this release.

For the rolling upgrade I built [the next release](tried/a-next-release.patch). A mesh with 0.7.0's data, two entry relays and a joined one rolled in, out and in again under play, refused an early raise, raised its `version`, and restarted.
All 225 results read back. With one entry relay it met F1871.

## The outside scripts

None had to be left out: each runs in a network namespace of its own.

| Commit | Ran | Held | Showed | Did not set up |
|---|---|---|---|---|
| 5782fb59 | 248 | 236 | K32, F710 and F1870 | 9 |
| 7a2740b0 | 228 | 219 | The same, and `k25-links-at-a-third` | 5 |
| 80c921b0 | 155 | 146 | K32 and F710 | 7 |

`k25-links-at-a-third` once had a wait of 4.8 s. In twelve more runs beside 0.7.0 it exceeded its limit of 2 s four times, with 2.7 s at worst. 0.7.0 exceeded it seven times, with 6.1 s. So that is no regression.

All nine that did not set up hold once their set-up is changed. Nobody else has reviewed these copies.

| Script | The copy |
|---|---|
| [The four of 0.6.0](last-check-of-0.6.0-scripts.md#the-four-copies) | As before |
| `restarted-heir-drops-timely-inputs` | Judges whichever relay wins |
| `moved-relay-takes-forbidden-seats` | Writes out the site's `id`, as the changelog says |
| `new-version-runs-old-constants` | Allows for the dialect that `game check` now prints after the version |
| `unmade-slip-misjudges-inputs` | Begins with short trunks, to read the clock. The original took it for moved by 70 ms, because no early frame escaped the gate. In the copy it moves by 0.1 ms. |
| `rebinding-breaks-webtransport` | The original, with the browser package built |

## Not checked

Power loss, TLS and gateways under faults, installing the packages with `apt`, systemd, the chart, other platforms, upgrades from before 0.7.0 or with a large store, and anything of scale or of over five minutes.
Of this release's new promises, dialects, alerts, the truth of explanations, ailing relays and `give-up` had only what the older scripts and their own tests give them.
The 93 scripts that did not run on 80c921b0 are mostly about games, clients, the API and clouds. The simulator's seeds and the README's two commands were run by others.
