# F654: a whole recording was called incomplete

**Found by** seed 660050558 of the sweep for 0.6.0. Four relays crashed as a result was stored, with the recording's end only in that result's transaction. A second after they were back, a download was told
that the recording broke off for good. Three seconds later it was whole.

**Cause,** by reading. Relays answer a search at different times. A home answered before it had the last piece. The relay that held it answered after it had placed it, and so had nothing left to write.

| Option | Judgement |
|---|---|
| A relay says "still being written" for 15 s after it has read a piece back | It may place that later, and pieces also move in drains and repairs |
| **Ask every relay again before saying "incomplete"** | A piece would have to move twice, each time between two answers |

**Cost.** That answer takes one more round of questions.

**Test.** `ASearch.F654...`. The seed passes.

## A 410 now needs proof

Asking twice only made the race rarer. A story that moves a whole recording among three disks every 30 ms was told `incomplete`. Reading found three more ways to a false 410:

| Case | Now |
|---|---|
| `recording_evicted` came after one round, so one copy made just before an eviction was enough. | Both answers take the same proof. |
| A relay whose salvage had pages left to read answered as if it had nothing more. | It counts as silent. |
| Joined relays are never asked, yet hold pieces for five minutes while they are cut off. | Where there are any, `incomplete` waits until the last piece is 5.5 minutes old. |

**The proof** is two rounds in which each relay gives the same spans, length, run, count of losses and number of its mark of eviction. A piece leaves a disk only by a loss or an eviction, so none came and went in between,
and at the moment between the rounds no disk had the rest. A piece leaves an outbox only once a disk has it. After four rounds without that, the answer is `unavailable`.

Comparing each relay's count of all evictions was dropped on paper: a full, busy relay evicts many times a second, so it would never give a proof. Asking the joined relays was too, since one that is cut off is forgotten.

**Cost.** `recording_evicted` takes one more round. While any disk has pages that it will not read, missing recordings are `unavailable`.

**Tests.** The three `FinalAnswers.F654*` failed without the fix.
