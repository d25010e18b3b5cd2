# F237: a successor jumped the match ahead after a slewed clock

**How it showed.** After the authority's clock had run 2% slow, its successor moved the match 550 ms ahead and refused timely inputs.

**Cause.** A standby takes the match's clock from the earliest arrival of any record. That estimate could fall back by 20 us a record, which is 0.12% at 60 Hz. The promises allow 3%.

**Fix.** `FollowedClock` is a bound that is never ahead: it falls back by a 32nd of the time since the last record, and each record pulls it forward again.
A larger step for each record would depend on the tick rate, and would allow nothing for a silence.

**Cost.** After a silence of 100 ms a successor's clock is up to 3 ms later than it need be, and on a trunk with jitter it forgets a quick record sooner.

**Tests.** `FollowedClock.*` and `ClockRates.*`. The simulator now slews clocks by up to 3%, and fails a successor whose clock is over 17 ms ahead. No seed of 5,000 does that.

## F353: a slip that only a change of seats followed

In seed 158 with `--joined`, a thinned match slipped between two of its rare ticks' records, changed its seats, and was handed off. Only ticks' records told of slips, so the heir's clock was 25 ms ahead, and its first windows that much short.
Now the next record of any kind tells.

## F652: a jump was followed as slowly as a slew

**Found by** accident. A first draft of a mend to the simulator judged some inputs by the predecessor's clock even after a jump, which it otherwise excuses. Three of 1,500 seeds with large views then failed.
In one, a standby's monotonic clock had jumped by 532 ms. A second later it inherited the match, moved it 360 ms ahead, and refused timely inputs.

**Cause.** The bound fell back by a 32nd of the time, so that jump took 17 s to forget. An authority whose clock stands still leaves its standbys ahead in the same way.

| Option | Judgement |
|---|---|
| Go by the earliest of the last few records | A trunk's queue would then set the match back at every takeover |
| **Begin afresh when five records in a row seem older than the pair's last round trip and 60 ms** | A queue lengthens that round trip too, and a jump does not |

**Left.** A smaller jump still fades at the old rate. And a relay that takes office with no record since its jump cannot tell that from a pause. So promise 2 assumes of clocks what promises 1 and 4 do.

**Test.** `AClockThatHasJumped.F652...`, which lost an input's tick before.

**The mend that found it.** In seed 2796 with `--world`, an input came 1.5 s after its tick was due, and was refused. The simulator called it 2 s early, since the successor's clock had slipped before it was first read.
A tick that was closed before such a slip is now judged by the predecessor's clock.

A leap at the authority itself is [F653](F653-a-leap-at-the-authority.md).
