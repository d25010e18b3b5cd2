# F94: a match on one site was called lost while it played

**Found by** the independent test of the fixes to homes and drains, by reading [K10](K10-presumed-lost-without-proof.md)'s. With a site cut off and the other relays restarted in turn, 4 of 16
matches that were limited to that site answered `presumed_lost`.

**Cause.** A home that has restarted knows a match from its disk, without its seats. One unheard site was taken to be no majority of any group. But a group that `sites` limits can be on one site alone.

**Fix.** Without the seats, a loss needs every relay that could hold one to be in touch. The feed needs no such proof, and still reports it.

**Cost.** After every home of a lost match has restarted, its look-up says `unavailable` while any relay is down.

**Test.** `PresumedLost.IsNotSaidOfAMatchOnOneSiteThatIsCutOffWhileItsHomesRestart`, which also had 4 of 16 before the fix.
