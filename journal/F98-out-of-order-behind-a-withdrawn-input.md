# F98: an input was called out of order behind one that was never applied

**Found by** the audit, once in about 61,000 verdicts, as the game of that match broke. [K5](K5-broken-game.md)'s fix caused it.

**Cause.** An input that is stamped far ahead is accepted, and the next ones are refused as `OUT_OF_ORDER`. If the game breaks before that tick, the first is withdrawn and becomes `MATCH_OVER`. The others kept a verdict that
nothing the player was told could explain. The audit keeps no record of a failed run, so this cause is inferred from the one verdict and the relay's log.

**Fix.** They become `MATCH_OVER` too. None can have been told yet, since verdicts go in order and the first was waiting for its tick.

**Test.** `RefereeTest.NoInputIsOutOfOrderBehindOneThatABrokenGameNeverApplied`, which failed before the fix.
