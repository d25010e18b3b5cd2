# F326: a greeting that sat out a standstill was taken for the round trip

**Symptom.** A player who joined as a relay's pause ended had its first two inputs refused as `TOO_FAR_AHEAD`, though the library had given their ticks.

**Cause.** The first Hello is repeated only after 350 ms. One that waited 300 ms in the paused relay measured a round trip of 307 ms, on a path of 14. The first ticks are given a round trip ahead,
and 300 ms is the limit. An echo corrected it 40 ms later, too late. We had suspected [idle threads](idle-threads.md), but it shows without them.

**Fix.** The Join leaves after the Welcome, so the time from the Welcome to the Join's answer bounds the round trip. The client takes the shorter of the two.

| Option | |
|---|---|
| Give no tick until an echo has come | Every join would take up to a round trip longer. |
| Cap the first guess | A player who really is that far away would begin late. |

**Test.** `Slips.APlayerWhoseFirstGreetingSatOut...`. Joins 260 to 360 ms before the pause's end failed with 10 of 24 dice, and now with none.

## Two standstills

One for the Hello and one for the Join still misled it, and two or three inputs were refused.

**Fix.** After a first round trip of over 200 ms, the clock gives no tick until a shorter one is measured, or that time has passed again.

**Cost.** A player who really is that far away begins a round trip later.

**Test.** `Slips.F326*`, which was seen to fail before.
