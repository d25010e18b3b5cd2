# K19: a short recording said `not_finished` after a home restarted

**Found by** the project's audit ([audit.md](audit.md)).

**How it showed.** For 30 s after a home came back, a recording that was short for good answered `not_finished`.

**Cause.** A home took any piece that it kept as a sign that seats were still sending, the mender's too.

**Fix.** A piece from a disk is marked, by carrying an age, and is no such sign. Nothing else was tried, and it costs nothing.

**Test.** `RecordedMatches.OneThatIsShortForGoodSaysSoWhileAHomeIsRefilled`.
