# F851: a site that was left with an entry relay shrank its limited matches

**Found by** a tester, with `entry-only-site-shrinks-match`. Matches that were limited to three sites dropped to two seats and said `whole`, and one crash lost them.

**Cause.** A limited match's size counted its sites that hold seats *now*, so that a backend may list a site of entry relays.

**Fix.** The spec keeps the size at birth, and no edit of one site lowers it. A second relay of another site then fills in.

**Also weighed.** Dropping entry sites from the limit at birth. The limit also says where spectators may be served.

**Cost.** Six bytes in a limited match's spec.

**Test.** `ASiteLeftWithAnEntryRelay.F851...` fails without the fix.
