# F150: one survivor of a site's loss can be busier than its reserve allows

**Found by** running the tests of the reserve on ten seeds each, for [W8](W8-stories-on-their-own-seeds.md). They allow 77% of a thread after the loss of any site.

| Mesh, asked for more than it can hold | Losses after which a relay was over 77% | Busiest |
|---|---|---|
| Four sites of two relays | 5 of 40 | 79% |
| Four relays, and a burst of matches that cost 6% of a thread each | 3 of 40, all on one seed | 83% |
| Eight others | 0 of 330 | 76.6% |

**What is known.** In the two runs of the first row that I read, the mesh had taken as many matches as in a run that passed, and the survivors' mean was 68%. One relay inherited more than its share, and kept it. So heirs are uneven, and admission is not too generous.

That guess was wrong: after the takeovers alone, no relay was over 66%.

**Cause.** It is the new standbys that were uneven. In one run a site's two relays got 57 and 125. A group with no heir gives much to get one, so if one relay of a site had room to inherit a single match and its mate had none,
every group that had lost a seat chose it, on the same report.

**Fix.** For a group that has lost a seat, room to inherit decides only between sites. Within a site it keeps to its partner unless that is crowded. The rationed search for an heir mends the rest later.

| Two relays at each of four sites | Losses over 77% | Busiest |
|---|---|---|
| Before | 6 of 40 | 79.4% |
| The same rule, but only once the control plane knows of the loss. Groups often choose sooner | 7 of 40 | 80.3% |
| A random price for the second partner. It would leave new matches without an heir | 0 of 40 | 76.5% |
| The fix | 0 of 120 | 75.8% |

That left the second row of the first table at 3 of 40 and 83%. There one match is 6% of a thread, so two too many are enough. In each case that I read later, one survivor led ten matches where nine fit.
With the prices of [false refusals](false-refusals.md) it is 4 losses of 116, and 78%. Evening out heirs that are all overbooked made that 2 of 116, which is too little to tell from chance, so it was not kept.

## Dear matches

With the books open, one heir was overbooked by a match, the group's other standby had no room for a whole one, and a third relay often had room for two.

| Each adds to the row above | Losses over 77%, of 236 |
|---|---|
| New seats are reserved where they must go: a site takes no second seat of a match, so among four sites each must take all that it lacks | 20 |
| An heir is relieved by any relay that would be less overbooked, and not only by one with room | 2 |
| **Each round moves a whole match or more.** Half the excess was half a match, which chance put off for 10 s | 0 |

The first row gained nothing here: 7 of its failures were among the 116 losses that had 4 before. It stays because it is exact, and F283's story now has 15 of 86 matches short of a seat, where it had about a quarter.
The rest of F283 is that memory is divided among threads, and a match's thread is fixed. One relay had 4, 4, 5 and 5 seats where each thread could hold five.
For the last two losses I first guessed that the wrong heir was being relieved. Relieving the most overbooked one changed nothing.

**Tests.** `Reserve.HoldsOnEverySeedWithTwoRelaysAtEachSite` and `HoldsOnEverySeedAfterABurstOfDearMatches`.
