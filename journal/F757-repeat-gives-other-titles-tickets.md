# F757: a limited token got another title's tickets

**Found by** a tester, with `doors/repeat-gives-other-titles-tickets`: a token was limited to another game, and repeated an old creation that named none.

**Cause.** The token was held to the game that the request would get today, and not to the bound match's.

**Fix.** The reply names the bound game (F714). If the token may not see it, the answer is `409 creation_id_reused`. It costs nothing.
A limited token's status also no longer says why a reload was refused, which could name another title's module.

**Tests.** `backend.repeats_test.Repeats`, `test_a_creation_keeps_its_game_...`, and `GameLimits.HideWhyAReloadWasRefused`.
Each was seen to fail without the fix.
