# F712: after a reload, a repeat got 400

**Found by** a tester, with `calls/repeat-refused-after-reload`: creations and orders that had taken effect named a site, an entry relay or a build that had since gone.

**Cause.** The body was held to today's mesh file before its id was looked up, in the API and again in `KeyedCreations::start`.

**Fix.** The readers throw only for what is wrong under any file. The rest they note as a `Misfit`, and read on.

- A creation's misfit counts only once its request has won a ballot and found no binding. A bound key's reply needs neither the game nor the sites (`keys/bound_replies.cpp`).
- An order with a misfit goes to its match `only_as_repeat`. It gets its receipt, or else the 400.

That 400 is not logged: the order's content leaves out `rtt_ms` and `entries`, so the corrected order would be refused under its id for good.
A copy that a relay with the older file still holds can therefore be applied later, as can a creation. The 400 speaks for all that had reached the match.

**Cost.** Such a 400 needs the key's homes or the match, and is a 5xx without them. A refused creation leaves one small row on each home.

**Test.** `backend.repeats_test.Repeats`, `test_a_site_that_has_gone_refuses_only_new_requests`.
It was seen to fail without the fix.
