# F632: sound relays handed a match around while its entry relay was starved

**Found by** the launch, where it broke the promised second 126 times. A tester then showed it on one machine, with `strain/f632-starved-entry-hands-matches-around`.

**Cause.** An authority blamed itself once no player had acknowledged a frame for a second, though its trunks showed nothing. Each heir needed the same entry relay, found the same, and passed the match on.

**Fix.** A handoff needs evidence against the authority. Players behind entry relays count only if its own line is in doubt too. The rule for stalling lines already said so (F631), and both now share one test of who is a witness.

| The script, 20 matches | Handoffs before | After, one run |
|---|---|---|
| The entry relay is paused again and again | 175 to 198 | 0 |
| Its line has 1.5 Mbit/s | 294, 298 | 0 |

**Not built:** a back-off for handoffs that did not help. With no needless first handoff there is nothing to damp here, and it would slow the escape from two bad relays in a row.

**Cost.** An authority that loses every frame to its entry relays, while its trunks to both standbys are clean and it sees no congestion, now keeps the match.

**Test.** `Entries.F632...`, which was expected to fail, and did, until this fix. The launch was not repeated.
