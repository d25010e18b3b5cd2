# F62: a match that was limited to a renamed site shrank, and was called whole

**Found by** the independent test of the operator's tools. After one of a match's three `sites` was renamed, it had two seats and said
`whole`, and one crash lost it.

**Cause.** `group_size` counted only the allowed names that the mesh file still had, so the group's full strength fell to two.

**Fix.** Each seat compares the mesh file with the last that it knew. If a name has gone, and a new one has only that site's relays at
their old addresses, the seat writes the new name into its copy of the match's limits (`follow_renaming`). Snapshots carry it to recruits.
A name that has gone in any other way still counts toward the group's size, so the match keeps the empty seat and says `whole: false`.

**Tried first.** Only the second half, on the argument that a renaming cannot be told from a move abroad, which `sites` must never follow.
That made the answer right and lost the match all the same. Unchanged addresses do tell the two apart.

**Still so.** A seat that is recruited after its own relay's reload, by an authority that has not had the file yet, keeps the old name. If it
comes to lead, the match is short of that seat and says so.

**Tests.** The two `Survival.AMatchThatIsLimitedToSites*`. They replace a test that was expected to fail, which asked for `whole` exactly
when three seats were listed. An empty seat is listed too, so they ask for each outcome by itself, and for the match to outlive a crash.
