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
