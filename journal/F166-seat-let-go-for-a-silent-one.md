# F166: a draining seat was let go on the strength of one that had just died

**Found by** the simulator: seed 27000048 with `--entries`, in which the authority's clock also stood still.

**Cause.** A standby counts as caught up for one length of support, which after a stall is up to 600 ms. In that time the authority dismissed a leaving seat, though the other had been silent for 240 ms, and the match lost its majority.

**Fix.** A seat counts as staying only if its shard was heard in the last 60 ms.

**Cost.** None: the question is asked again every 30 ms.

**Test.** `ANeededSeat.IsNotLetGoOnTheStrengthOfOneThatHasFallenSilent`.

## A false alarm in the same sweep

In seed 22025044 an election was over before the backend had the match, and so before its auditor existed. A paused seat's late vote then passed for the first, and inputs that were truly late for ones that had come
before the election. A vote no longer counts once its epoch has published. `Auditing.*` in `tests/stories/auditor_test.cpp` has both orders.
