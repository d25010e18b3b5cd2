# F8: while one relay lacked the new mesh file, matches were denied or called lost

**Found by** the independent test of the operator's tools (`late-reload-denies-live-match`, `late-reload-presumes-lost`).

**How it showed.** New homes answered `no_such_match` for one in eight of the late relay's matches. The late relay called one in eight of the others' matches lost, and fed that.

**Cause.** To a new relay the late one looked down, and one site that was down need not be heard from. And an authority that had reloaded stopped telling the former homes.

**Fix.**
- While a change is unfinished, a home vouches for nothing until it has compared with every relay (F1). Nor while any relay was last seen with another layout, up or down.
- A relay answers that comparison only once the asker knows of every match that it leads there.
- An authority goes on telling former homes that have yet to reload. A birth waits until no roster that may be in use could deny it.
- Silence counts only from homes that share the asker's layout.

**What would not work.** Keeping quiet while the asker sees another layout, as the report suggested. A partition hides the other layout, and
`LateReload.BeyondAPartition...` is that case.

**Cost.** Until the last relay has reloaded, some look-ups answer `unavailable`. A relay that has reloaded, and reaches no two former homes, creates no match.

**Tests.** `LateReload.*` in `tests/control/proof_test.cpp`.
