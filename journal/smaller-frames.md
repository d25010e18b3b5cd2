# Frames that cost less than the line has

**Problem.** With the [controller](control-laws.md#trials-that-end) mended, 55 simulated runs in a million still did not recover, counting only those whose
game has 3.7 kB views that change all over. Their lines could carry a whole view a tick, but their frames were larger than that, or grew with the round trip.
A line with 600 ms of round trip also cost 1.66 times a near one, where its test asked for 1.25.

## Two views in a frame

With a late player no head is confirmed as it was sent, so each frame holds a head and a confirmed view: 6 kB.

| Option | Why, or why not |
|---|---|
| Give the simulated lines twice the rate | It hides the cost, which any game with large views and a late player pays |
| Name a reference that the client lacks | Every client copes, but a number must be skipped, and clients would count it as a lost frame |
| Mark a frame as confirming nothing, for all | The library's clients of any release ignore it. One written from the protocol's page might show a wrong view |
| **The same, for a client that asks** | One more message. An older relay drops it, and an older client gets what it did |

Only the last was built. A confirmed view of over 600 bytes goes 20 times a second, and down to 7 where frames are thinned. On a line with a tenth more
than a view a tick, frames went from 44 a second to over 58, with the keys below.

## A change that is sent until it is acknowledged

A delta against an acknowledged frame repeats each change for a round trip. So after a takeover by a relay two ticks further away, players were sent three times
the bytes for good.

| Option | Why, or why not |
|---|---|
| Lean on the frame before, always | One loss costs a round trip of frames |
| Guess from the last frame's size whether leaning pays | Where every frame is large it only makes one loss cost two frames |
| **Lean on a key, which leans on an acknowledged frame** | A loss costs 50 ms at most. A large frame is encoded both ways, and leans only if that saves a datagram |

At 50 ms of round trip that game cost 3.5 times what it did at 4 ms, and now costs under 1.5 times. Where frames are few and none is lost, every second
one leans on its key whatever its size. That took Brawl at 600 ms from 71 to 57 kbit/s, and on 64 kbit/s from 35 frames a second to 43. Those are single
runs on real relays.

## What the client told wrongly

| Fault | Cure |
|---|---|
| A run of losses counted once, but each straggler took one off. On a line that reorders, loss was never reported, and 800 kB/s went into 590 | A count waits 20 ms for its stragglers |
| A round trip included the time that a frame took to arrive, so 6 kB on a thin line looked like a queue | It is timed from the frame's first piece |

## Wrong guesses

- **Where frames are few, a confirmed view should lean on nothing.** That doubled the frames of just those lines that were full. Under a rate they lean.
- **Report at once that an epoch's first frame is missing.** In 3,161 single faults, waits of 600 ms or more went from 14 to 13. It was not kept.
- **Turn the order of players in every burst.** It moved the limit that a relay's probe found by more than its test allows. Only a stalled player goes first.

## What is left

Of 300,000 fresh seeds, those with that game (one in twelve) were run, and one did not recover. A later sweep of 110,000 had one more. Their traffic was 1.8 and 2.3 times what it had been, as more frames
held a change. The check cannot tell that from waste. A whole view still leaves in one burst, and is lost with any of its pieces.

On 24 lossy but roomy simulated lines, of 30 s each, 22 get within 3.1% of the frames that they did, and up to 64% fewer bytes. The other two have large frames
and lose 20% in bursts, and get 8 and 13% fewer frames. Leaning less there did not bring them back, so the likely cause is that a burst now counts as more loss.
