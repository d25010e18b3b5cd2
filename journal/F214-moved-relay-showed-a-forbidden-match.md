# F214: a relay that moved under its DNS name replayed forbidden matches for spectators

**Found by** an outside test of the fix for [F196](F196-a-name-hides-a-move.md). The relay started at a new site before the others had reloaded. It got no seat, but fetched the whole state of matches whose `sites` did not have that one.

**Cause.** The seats barred a relay by their own mesh file alone. F196 had taught only placement to heed the site that a relay itself names.

**Fix.** Both ask `is_within`.

**Test.** `LimitedSupplier.BarsARelayThatSaysItHasLeftTheAllowedSites`, which was offered a key before.
