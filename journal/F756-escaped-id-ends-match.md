# F756: an escaped id turned one call into another

**Found by** a tester, with `doors/escaped-id-ends-match`: `POST /v1/matches/ID%2Fend%00/spectator-tickets` ended the match.

**Cause.** libmicrohttpd decodes the whole path before it is split, and hands it over as a C string. So `%2F` made a new segment and `%00` cut off the rest, in the query too. A raw NUL cut the path as well.

**Fix.** Our own unescape callback leaves a path, name or value undecoded if it holds `%00` or `%2F`. No route, id, name or cursor has a `%`, so the usual checks refuse it, and their messages show what was sent.
A raw NUL is found because the target then does not reach the version in the library's buffer. It costs two searches of the target.

**Test.** `Strictness.TextInAPathOrQueryNeverMakesAnotherCall`.
It was seen to fail without the fix.
