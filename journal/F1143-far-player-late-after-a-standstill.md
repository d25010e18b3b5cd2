# F1143: a very far player is late for many seconds after a standstill (open)

**Found by** a tester, on real relays. Players 800 to 900 ms away sat out a standstill of 3 s in their first 15 s. Then 6 of 8 had no input on time for 5 to 15 s, and 300 to 600 were refused as too late.
With the library of 0.6.0, 4 of 8 did. At 650 ms none did. A repeat at 850 ms had 8 of 8 wait 7 to 14 s, against 4 of 8 and 6 to 10 s with 0.6.0's, so this library seems worse.
In stories at 800 to 900 ms, all of nine had seconds with none on time, and two had not recovered after 14 s.

**Cause (suspected, not traced).** `Link::take_welcome` times the round trip from the last Hello, though the Welcome may answer an earlier one. A line of 900 ms then passes for one of 3 to 130 ms, and `InputClock::take_head` resets the clock by that
after the slip. The tester saw players at 350 to 500 ms lose their first 20 to 50 inputs, probably for the same reason.

**Attempt.** None, for lack of time before the release.

**Test.** `Standstill.F1143*` is expected to fail.
