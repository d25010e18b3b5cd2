# F31: a second length was hidden from the check

**Found by** the independent test of the backend's API (`hidden-length-accepted`).

**How it showed.** With `Content-Length : 34`, or its value on a continued line, a request's body was served as another request.

**Cause.** The check compared exact names, and trusted libmicrohttpd to have refused the rest. Release 0.9.75 keeps the blank in the name, and appends a continued line to the
name. It also cuts a value at a NUL, and ends the head at a line that starts with a colon or a NUL.

**Fix.** A name must be an HTTP token, and a value has no CR. That is not enough, since `Content-: 0` continued by ` Length` comes out as a lawful name. The library parses in place,
so the check also requires that the headers which it reports fill the head exactly, with the same line end throughout. Releases from 1.0 have another parser, and skip that part; none was tried.
A Transfer-Encoding over HTTP/1.0 is refused.

**Wrong guess.** The source that was at hand, of an earlier release, ends a line at a lone CR, so the first fix relied on the layout to catch one. The test showed that 0.9.75 leaves it in the value.

**Cost.** A head that mixes LF and CR LF gets a 400.

**What remains.** The library overwrites line ends with NULs, so a NUL before a lone LF passes for CR LF, and a lone LF before a line that is only a colon passes for the head's end.
A proxy would have to pass on a NUL, or a header with no name.

**Test.** `ServerTest.RefusesAHeadThatHidesALength`.

## Nothing is read after a doubtful request

A test showed what the remainder allows: with no token, a false end such as `\n:\r\n` had the rest of its head served as a second request.

The library reads and parses in one call and overwrites what it has parsed, so a false end cannot be seen afterwards. These ways to see the bytes first were weighed, and none was built:

| Option | Why not |
|---|---|
| Peek at the socket | It races with the library's read, and sees nothing under TLS. |
| The library's hook for the request line | It has only what came in the same read. |
| Wrap its calls of `recv` | It needs a static library, which would miss Debian's updates. |
| End TLS ourselves and pass checked bytes through a socket pair, or replace the library | Either is an HTTP server of our own. |

**Fix.** A disagreement matters only if something is read after it. The connection is now closed after every request with no valid token, with lone LFs, or in chunks through a proxy that names itself.

**Cost.** Health checks and the console's files take a connection each. So do chunked requests behind a proxy. Closing after all chunked requests would have cost direct backends a handshake a call, for no gain.

**Left.** The holder of a valid token can still disguise a head, if a proxy passes on a NUL or a nameless header, or its chunks, if a proxy that adds no header passes on lone LFs. `ServerTest.RefusesAHeadThatHidesItsShapeWithANul` is still expected to fail.

**Tests.** `Strangers.F31*` and `ServerTest.F31*` failed without the fix.
