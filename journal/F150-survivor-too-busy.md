# F150: one survivor of a site's loss can be busier than its reserve allows

**Found by** running the tests of the reserve on ten seeds each, for [W8](W8-stories-on-their-own-seeds.md). They allow 77% of a thread after the loss of any site.

| Mesh, asked for more than it can hold | Losses after which a relay was over 77% | Busiest |
|---|---|---|
| Four sites of two relays | 5 of 40 | 79% |
| Four relays, and a burst of matches that cost 6% of a thread each | 3 of 40, all on one seed | 83% |
| Eight others | 0 of 330 | 76.6% |

**What is known.** In the two runs of the first row that I read, the mesh had taken as many matches as in a run that passed, and the survivors' mean was 68%. One relay inherited more than its share, and kept it. So heirs are uneven, and admission is not too generous.

**Still open.** No fix was tried. Such a relay is still under the 90% at which it would thin frames.

**Test.** `Reserve.HoldsOnEverySeedWithTwoRelaysAtEachSite`, which is expected to fail. It goes from seed to seed until one is too busy.
