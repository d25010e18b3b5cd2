# F58: invalid requests were carried out

**Found by** the independent test of the backend's API (`invalid-requests-accepted`).

**How it showed.** Base64 with letters outside ASCII, `?limit=1&limit=2`, and `{"dry_run": true}` on `end` were all accepted.

**Cause.** libsodium's decoder takes bytes over 127 for digits and skips NUL. A repeated parameter overwrote the first. Calls that take no keys never looked at their bodies.

**Fix.** `from_base64` refuses those bytes first, for tickets and cursors too. A repeated parameter is a fault of the head. `end`, `ping-tickets` and both drains take no body but an empty one or `{}`.
Nothing else was tried.

**Cost.** A backend that sent those calls some other body now gets a 400.

**Test.** `Strictness.InvalidRequestsAreRefused`.
