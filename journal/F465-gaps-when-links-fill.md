# Gaps when every link fills at once (F465), and a thread that did not know it was behind (F496)

**Problem.** `Links.NoMatchStallsWhenEveryLinkLosesAThirdAtOnce` allows a gap of 1 s, and failed whenever a message grew by a byte. It failed on 6 of 32 seeds.

A client holds a confirmed tick back until it knows that this is not the last, which may take the next frame. So the gap is two waits for a frame, and each was longer than it had to be.

- A confirmed view leaned on the newest frame whose head was not past it. Where frames are 30 ticks apart, that costs a second whole view, and the frame's own head is much nearer.
- On a flooded link a frame goes to one player in four. It counted as having served the match, so the other three began their 350 ms again.

| The longest gap, in ms | Seeds | Median | Worst | 1 s or more |
|---|---|---|---|---|
| Before | 32 | over 839 | 1,103 | 6 |
| The nearer head alone | 48 | 798 | 945 | 0 |
| A frame to some players ends only their share of the wait, alone | 48 | 732 | 1,162 | 2 |
| **Both** | 48 | 706 | 875 | 0 |
| The same | 208 | 688 | 1,382 | 4 |

So F465 is rarer, and **still open**: seeds 106, 121, 134 and 168 exceed the second, and 69 fails another of the story's checks. They are not traced.
One lead: the limit that a relay found fell to a sixth of the truth for a moment, perhaps because a round trip has queues of both ways in it.

## F496

The smaller frames flipped `Trouble.AnAuthorityThatFallsFarBehind...`, and that was a stall too. With turns of 400 ms, an authority judged by its newest due tick, which shows about half of a turn, and kept its matches.
It now judges by the tick that has waited longest. Of that story's 7 loads on 16 seeds, a handoff came in 101 runs, where it had come in 41. Takeovers came in 2.
