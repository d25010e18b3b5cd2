# F1220: a trial blamed the relays for a machine that stood still

**Found by** CI, which refused 0.7.0 for it. `XdpTrial.KillsPausesCutsAndDrainsKeepThePromises` had a wait of 1,022 ms after a failure, where 130 is usual. The lab's own threads were 16 ms late at the median and 334 at worst,
1.4% of frames were on time, and the three other tests that were running took up to three times their usual time. The run's files were not kept.

**Cause.** By every sign the virtual machine's host took its cores away. That is inferred: CI does not print stolen time. On another such machine, 10% of stolen time alone made the lab's threads 36 ms late.

To repeat it, a thread of the highest priority on each of eight cores spun in bursts, all at once, for 60% of the time. The bursts were log-normal, with a median of 18 ms. The test failed in 3 of 3 runs, once as in CI and twice as [F1221](F1221-an-inherited-verdict-was-blamed-on-the-successor.md).

The relays did as documented. After stalls they allow each other a longer silence, and [the second](../docs/promises.md) is promised only while none is starved of CPU. The checker did not know that they were.
It knew only of lapses of 100 ms in the lab's own threads, though the trial already measured every core's stalls, and a fleet's verdict already allowed for those of 50 ms.

**Fix.** The test was wrong, so the check was replaced. A core that stands still for 50 ms, which is what relays call a starved turn, is filed as a setback. It adds its length to the second. If it follows another within 250 ms, relays are starved, and the second begins again at its end. What that excuses is counted under `unchecked`.
It excuses no lost input, though like any setback it lets a verdict wait while the match stands still. On a machine with no such stall the check is as before.
The audit's rule had the same gap, so there a stall of 50 to 100 ms now adds its length. That also moves what its checks of leases, creations, `match_over` and heirless matches allow for.

**What the review found.** At first every such stall began the second again. A reviewer stalled one core of eight for 56 ms in every 700, and a relay that was patched to fail over in 1.3 s then passed. The rule above is the reviewer's.
Its prototype convicted that relay, and none of 40 unpatched runs with 45 to 60% of stalls.

A second reviewer showed that two stalls in 250 ms are still fewer than starve a relay, which needs three in a row. That is left, under W12: shorter stalls can add up to a relay's long turn unseen, so a closer rule could convict wrongly again.

**Not chosen.** Running the test alone: the machine was nearly idle. Only taking the stalls' length off the wait, as fleets do: starved relays allow each other up to 1.2 s, which is more than the stalls that cause it.
Shortening that allowance: [K26](K26-starved-relays-stall.md) shows what needless takeovers then cost.

**The whole kind.** Every test that uses the real clock then ran under such bursts.

| Stalled | Tests | Failed |
|---|---|---|
| 35%, before the fixes | 263 live | This one, and the audit ([F1222](F1222-the-audit-did-not-know-of-slips.md)) |
| 55%, after | 264 live | `ShardThread.ReadsItsPortBetweenSlowBirths` |
| 50%, after | 1,819 others, without the stories and the simulator's | None |

That test took all 20 births to run in the shard's turns. If the game's process is slow to start, the first runs beside them. It now starts the process with one birth more, and passed 130 of 130 times under the bursts. It still fails if a turn's orders have no limit of time.

`Churn.LosesNoResult*` runs in simulated time, but takes 225 to 340 s under the address sanitizer on a quiet machine. On a crowded one it reached CTest's limit for a hung test, 600 s. That limit is now 1,500 s, and the test is unchanged.

**Tests.** `Checker.F1220*` and `ReportTest.F1220*` failed without the fix.
