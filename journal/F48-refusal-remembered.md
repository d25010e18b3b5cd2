# F48: a mended game stayed refused

**Found by** the independent test that followed public bug reports. One reload came before a game's assets, and every later one was refused with the old message.

**Cause.** The table of loaded versions kept failures too, and assets do not count toward a version.

**Fix.** Only games are kept. Most failures now happen in the [trial](F46-reload-killed-relays.md), and leave nothing in the relay. After one in the relay itself, the next attempt
loads a copy under another name, so `tw_game_entry` never meets the globals of a call that failed.

**Cost.** Each failure of the second kind uses one of the 256 places for versions.

**Tests.** `Refusal.AGameThatLackedAnAssetLoadsOnceItHasIt` and `Neighbours.AModuleThatFailedAfterItsTrialIsTriedAfreshToo`, which both failed before.
