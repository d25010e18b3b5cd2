# F43, second half: ticks were given for stamping twice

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
