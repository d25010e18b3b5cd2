# F43: ticks were given for stamping twice, and predictions lacked inputs

**Found by** the independent test of clients. After a takeover of 2 s, `tw_client_tick_to_stamp` stepped back by 60 ticks, against
its header. The fix for [F18](F18-pause-played-out.md) makes the clock slip in more cases, so this was mended with it.

**Cause.** The client went on giving ticks through any outage. When it learned that the match's clock had slipped, it took back those
that no input had been accepted for.

**Fix.** No tick is taken back. That alone would mute a player for as long as the outage had lasted, so the client now stands still
as the match does: it gives no tick more than 64 ticks' time after the last new head. When heads come again, and are later than its clock
explains, it sets the clock by them at once. Otherwise the first tick that it gave would be as far ahead as the outage was long. That first
head may have been held up, so earlier ones correct the guess until an input's lead is reported.

**Tried first.** Stopping at 52 ticks, as the match does. Two tests of the client then failed, rightly: a player whose frames alone are
lost may have 64 inputs open.

**Cost.** A player that sends few inputs gets no more ticks once 64 have passed without a frame. One whose clock was
ahead for another reason waits for the match to catch up.

**Test.** `Stamps.NoneIsGivenTwiceOrSkippedForLongWhenTheMatchClockSlips` in `tests/client/stamps_test.cpp`, which failed before the fix.

## Predictions that lacked accepted inputs

**Found by** the same test (`prediction-drops-late-inputs`). Over half of a late player's predictions lacked one to three inputs, so its character jittered.

**Cause.** A client leaves out of its prediction every input that is heard and stamped no later than the head. The authority called an input heard once it was logged, though its replay might be put off for
50 ms, or it might have been moved past the head.

**Fix.** `heard_count` stops at the first such input that the frame's state lacks. A second count in the frame would have needed a new message to ask for it, and done nothing for released clients. The lead in a frame is that of the last input heard,
so the authority now keeps one for each of a player's last 64. With only the newest, a player whose inputs are always moved might never have had a lead, and never have corrected its clock.

**Cost.** 256 bytes for each player. A late player repeats its inputs for up to 50 ms longer, and gets about 20 leads a second and not 60.

**Test.** `Predictions.OfALatePlayerHoldEveryInputOnce`, which was expected to fail until now.
