# F750: inputs that did not fit a record lost their ticks

**Found by** a tester, with `window/full-record-refuses-timely-inputs`: up to 1,029 of 2,368 after a pause of 0.7 s.

**Cause.** An input that found the draft full was only kept, until its player's next datagram. The next turn closed its tick.

**Fix.** `Sessions` notes whose inputs it has put off. Each turn begins by offering them again, in as many records as it takes, and the head waits meanwhile. A leave or a new client's join waits behind them.
[F769](F769-judged-by-an-unmade-slip.md) uses the same means.

The first version left the clock out of those records' lag, and the simulator convicted refusals that were right.

**Cost.** Further records in a turn that has over 48 KiB to log.

**Test.** `TimelyInputs.F750ThoseThatOverflowARecordKeepTheirTicks`. It failed with the turn's second offer taken out.
