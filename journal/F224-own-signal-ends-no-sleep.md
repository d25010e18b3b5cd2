# F224: a game's own signal no longer ended its sleep

**Found by** the independent test of the fix for [F209](F209-the-guards-signal-ended-a-sleep.md), whose fault it was.

**How it showed.** A game that sleeps until its worker wakes it with a signal ran on 0.4.0. Now its `init` got 422 every time, and in `tw_game_entry` it hung the relay's start.

**Cause.** The sleep went on after any `EINTR`, whoever had sent the signal.

**Fix.** The guard counts the watchdog's signals, and a sleep goes on only if that count rose meanwhile. If both signals come at once, the game's is missed, as it would be just before the sleep.

**Test.** `Containment.AGamesOwnSignalEndsItsSleep` fails without the fix.
