# F870: prediction applied inputs that the view already had

**Found by** a tester, with `prediction-applies-input-twice`.

**Cause.** After an outage one input is moved past the head, and later ones are rewound in at their own ticks. The view then holds no prefix of the inputs, and a frame had only a count to describe it with.

**Fix.** Such a frame ends with a bitmap, `also_heard`. Released clients would reject it, so a client asks with a spare bit of each run's first input, which released relays ignore.

| Not chosen | |
|---|---|
| Asking in a message of its own | It can be lost or late, and most of all after an outage or a takeover. |
| Withholding such frames | A frame whose head is confirmed is one for a whole window, so a player who is always late could get none. |
| Calling the moved input heard | The prediction would lack it. |

**Cost.** One or two bytes in such a frame. Clients of 0.6.0 and earlier predict as before.

**Test.** `Predictions.HoldNoInputTwiceThoughAnEarlierOneWasMoved`, which was expected to fail before.
