# F61: renamed relays started on empty folders

**Found by** the independent test of the operator's tools, from a lead.

**How it showed.** After every relay's `name` was changed, all saved results answered `no_such_match`, and every relay said that it was caught up.

**Cause.** The default folder is `data/NAME`. The guard's record is in that folder too, so the relay took itself for new.

**Fix.** A relay that has no record in its default folder looks at the folders beside it. If one has a record in which this id had that folder's name, the
relay refuses to start, and says which folder to move.

**What I dropped.** Having peers count a changed name as a removal. They are not running when all restart together, which was the worst case, and it would refuse
harmless renames of relays that set `data`.

**Cost.** Two meshes that keep their folders side by side, and share an id, meet the refusal at a first start. Setting `data` avoids it.

**Not covered.** Pointing `data` itself at empty folders on every relay at once. That looks the same as a new mesh, unless the file says [`founded`](F1-guard-passes-with-no-holder-left.md#founded).

**Test.** `Program.ARenamedRelayDoesNotStartWithoutItsResults`.
