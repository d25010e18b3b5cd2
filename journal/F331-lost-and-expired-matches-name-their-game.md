# F331: a limited token learned that another game's match was lost or expired

**Found by** the author of [limited tokens](tokens-limited-to-games.md), as a limit. Such a match answered 410 where any other foreign one answers 404.

**Cause.** Only live and saved matches named their game. Looking for more of the kind found a third case: the text of a 503 told that the match existed, and that its authority was silent.

**Fix.** A mark keeps 31 bits of a hash of the game's name, in the column where it has no use for a date, and repair carries that. A home that tracks a match puts the same hash in its answer, if any token is limited.
All three replies now have it, and the one place that checks a token's games turns them into 404. The name itself would have added a third to each mark, for ever.

**Left, and no fix is possible.** A mark that 0.6.0 or earlier made is only an id, as is the note of a match from before any token was limited. A token's own and another's then look alike, and 404 would deny its own.

**Cost.** Four bytes for each mark.

**Tests.** `Expiry.F331...`, `SqliteStore.F331...` and `GameLimits.ShowNothingOfAnotherGames...` failed without the fix. `GameLimits.NorOfThoseWhoseGameNoDiskNames` is the old test, still expected to fail.
