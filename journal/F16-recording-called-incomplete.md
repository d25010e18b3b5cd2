# F16: a whole recording was called incomplete while its former homes were down

**Found by** the independent test of the operator's tools (`upgrade-calls-recordings-lost`).

**How it showed.** In the last step of the two-mesh upgrade, 12 to 19 of 200 recordings answered `recording_incomplete`, and later 200.

**Cause.** The search asked every relay, but only the silence of a present home made it unsure.

**Fix.** The silence of any relay that may be a home does.

**What I dropped.** Asking whether the mesh has absorbed its last edit (F1). That tracks results, and recordings move later. And excusing one silent relay: a piece may be
down to one copy.

**Cost.** While any relay is down, a recording that really is incomplete answers `unavailable`.

**Test.** `RecordedMatches.AreNotCalledLostWhileTheFormerHomesThatHoldThemAreDown`.
