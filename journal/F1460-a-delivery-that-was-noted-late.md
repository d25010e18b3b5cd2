# F1460: a delivery that was noted late

**Problem.** `launch-relay.toml` on AF_XDP, on a full machine of 32 cores, reported 23 violations of the window, and this time the record was kept. The bots ran up to 9 s late, and matches were handed off 3,432 times.
Each violation said that an input had reached a successor in time, and lost its tick. The checker prints three for a match, so behind them were 75 inputs in 8 matches.

**The relay was right, and the checker wrong.** All 75 have one cause.

## The trace

The evidence did not name the verdict, so I first looked for a drop: a full ring, a link's rate limit, or a gap in the kept inputs. That guess was wrong. No relay had counted an overflow, and the diaries showed that no input had been called late.
**All 75 were refused as too far ahead**, and all at handoffs, none at the kill. A bot whose inputs are held up for a second learns a lead of a second, and when the lab then sends one promptly, it is over 300 ms early.

A successor delivers the verdicts in its log too. The checker knew that, and excused such a refusal if the input had been delivered before the predecessor's log ended. But the lab reads the clock after a whole pass of sends, so that a slow lab
cannot make an input look timely. That time is the latest at which the relay got the datagram, and this one rule took it for the earliest too, less 5 ms. On that machine a pass could take a second.

Times are in ms from the end of the predecessor's log.

| Match | Inputs | Submitted | Delivery noted | First verdict heard | Stamps past the confirmed tick | What else shows that the predecessor had it |
|---|---|---|---|---|---|---|
| `0b1f5cb6` | 6 | -608 | 175 | **50** | 25 to 30 | The datagram's first input was 13 ticks late, which dates it about 180 ms before the end |
| `c2a0c400` | 12 | -1,931 to -1,815 | 208 | **81** | 26 to 41 | Likewise, about 330 ms before |
| `e4d58a38` | 4 | -742 to -737 | 294 | **36** | 29 to 33 | |
| `b858e2cc` | 9 | -374 to -361 | 38 | 168 | 17 to 19 | The verdict of the datagram's first input was heard at -199 |
| `c49df9dc` | 6 | -169 | 24 | 125 | 36 to 41 | Its inputs' lateness dates it at about the end |
| `77a99cba` | 12 | -463 to -429 | 6 | 238 | 27 to 30 | Four players' refusals all begin at tick 721, which was the predecessor's limit at about -230 |
| `8a4895c5` | 2 | -173 | 25 | 326 | 33 and 34 | Tick 845 was taken and 846 refused, which was its limit just before the end |
| `1d87f2f7` | 24 | -357 to -306 | 36 | 169 | 31 to 52 | |

In the first three, 22 verdicts came back *before* their input's noted delivery. And no successor can have given any of the 75: it refuses only what is stamped over 70 ticks past its inherited head, which is no older than a confirmed tick.
The predecessor's clock was over 300 ms short of each stamp when it was submitted. For the two matches with an empty last column, the record does not give the instant of arrival, and that argument is all there is.

## Options

| Option | Why not, or why |
|---|---|
| Excuse such a refusal during a lapse | It would clear this record. But the run was one lapse of 37 s, so it would blind the rule just where it is needed. And a pass of 5 to 100 ms is no lapse, and would still convict |
| Widen the slack | It excuses with no record, and no width is enough |
| Read the clock before the pass instead | A slow lab would then make late inputs look timely |
| **Record both ends** | Kept. The lab also reads the clock before every 64th datagram. If the pass ends over 5 ms later, the diary gets a `Delivering` entry with that time |

Only the rule for an inherited refusal as too far ahead reads the earlier time, and what it excuses is counted as `unchecked`. The simulator writes no such entry, so nothing changes for it or for its wrong rules.
A violation now names its verdict, which would have saved most of this trace. The old record lacks the entry, so it still convicts.

## Trying it

Overload alone did not show it on three cores or one: 12 runs with 200 to 700 matches, and up to 903 handoffs each, had no violation. So a throwaway build of the lab slept for up to 700 ms between a third of its passes and their notes.
Two runs with one drain each showed nothing either. With 400 matches and nine drains there were 4,946 handoffs, and both rules read the same histories:

| Rule | Violations | Inherited inputs checked | Unchecked |
|---|---|---|---|
| Before | 5, all too far ahead | 94,518 | 57,859 |
| Now | 0 | 94,494 | 57,883 |

`PassedOn.F1460ADeliveryThatWasNotedLate...` failed on the old rule. Two more tests hold that neither a lapse nor another datagram's late note excuses anything, and that a late note does nothing for an input that was called late.

## What this does not explain

[0.7.0's violations](card.md) under the same number were inputs that were called 11 and 13 ticks *late*. The rule for those is unchanged, and convicted none of 269,640 inherited inputs in the record.
Their histories are gone, and 11 runs of 0.7.0 on this machine, from that recipe up to 520 matches, showed none. So which fix cured them is still not known.
The six violations in [where the time goes](where-the-time-goes.md) have no record either. One input was 465 ms early, which fits this cause.
