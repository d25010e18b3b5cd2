# F1243: SIGHUP ended a relay that had just started

**Found by** a tester. It repeated in every try up to 12 ms after the start, and in none at 30 ms, on a busy machine.

**Cause.** The relay blocked it only after its libraries had set themselves up and its options had been parsed.

**Fix.** `tidewater relay` blocks it from `.preinit_array`, before any library's constructor. It stays pending, and is a reload once the relay runs. Other commands still end.

**What a program cannot cover.** Most of the time goes to loading some 50 libraries, before any of its code runs. So the window only shrank from 19 to 15 ms, as medians of 200 starts on a busy machine, and from 6 to 4 ms at best.
A relay that was started with the signal ignored outlived all of 75 tries. The systemd unit reloads only a relay that has said that it is ready.

**Cost.** None.

**Test.** `AHangupBeforeMain.F1243*` raises it from a preloaded library, and failed without the fix.
