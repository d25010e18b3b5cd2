# F650: a drain counted on a seat whose relay had restarted

**Found by** seed 610019990, one of 43,000 fresh ones. **It lost the match.**

| Second | |
|---|---|
| 2.37 | One standby's relay begins to drain |
| 2.53 | The other standby crashes, and then every relay is starved of CPU |
| 3.06 | It restarts, with no seats. Its new process pulses, and is given 1.3 s of support |
| 3.75 | The authority lets the draining seat go, and is left alone |

**Cause.** A seat counted as staying if it was caught up and its shard had just been heard. "Caught up" allows one length of support, which had grown *after* the crash, and the shard that was heard was another process.
It needs no starvation. After one stall of 250 ms, a standby that crashes and is back in 50 ms did the same.

| Option | Judgement |
|---|---|
| Take a seat for dead as soon as its shard is seen to restart | It would also replace such seats sooner. But it changes every replacement's timing, and a replaced process can still be running. Not built |
| Bound "caught up" without the support | Starved groups could then seat no recruit |
| **Ask for proof where a seat is let go** (`Leader::is_surely_there`) | The seat that stays has acknowledged a record that was written since its shard last restarted, and within 400 ms and a round trip |

The second condition is for an authority that is far behind in its reading, and has yet to see the restart.

**Cost.** A drain with no relay to spare waits while a standby that must stay takes over 400 ms to answer.

**Left.** A crash that the authority cannot yet have noticed still costs the match. That is the limit of a mesh of three relays, which the promises state.

**Test.** `ANeededSeat.F650...` lost its match at each of its three offsets.

## A false alarm beside it

In seed 610016998 a draining seat ignored a stale dismissal, as it should, and left 18 s after the match had lost both other seats. The simulator judged it as of its last acknowledgement, when there was still a majority.
It still asks as of then whether the others could do without the seat. But it asks as of the exit whether there was a majority to take.

## Looking for more

The simulator was changed, for this search only, so that every run had drains and crashes, in small matches. In 40,000 such seeds no other drain took a majority. These came up.

| What | Judgement |
|---|---|
| A crash | The simulator's. A datagram woke an idle thread that was stopped inside its turn, and it began another. Mended |
| An input called late though it seemed early | The simulator's, like [seed 2796](F237-following-a-slewed-clock.md). Mended |
| Two waits of 1.3 and 1.6 s | K21, just after starvation |
| A creation that was never answered | All three relays drained at once, and waited for a match whose id the backend never learned |
| Traffic that stayed high | Not traced |

With `--entries`, one run lost a match that the simulator thought had kept its majority. No relay was in reach, so a leaver's place went to a seat that had been dropped unheard. That one had been turned away 40 ms before,
and the authority then crashed. Two live seats cannot outlive one of them, and the simulator does not know that the third had gone. Its check is unchanged.
