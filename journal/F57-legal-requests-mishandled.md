# F57: legal requests got a garbled reply, none, or one that hid a failure

**Found by** the independent tests of the backend's API (`head-garbles-next-reply`, `legal-requests-unanswered`) and of faults from public reports (`http10-download-ends-cleanly`).

Each was a wrong belief about libmicrohttpd 0.9.75.

| How it showed | Cause | Fix |
|---|---|---|
| Five stray bytes followed HEAD on a long recording | It sends the last chunk of a body that it leaves out | That reply is not chunked, and closes the connection |
| A client that closed its sending half got no reply | A connection suspended while reading is read again on resuming, and the end of input drops it | The handler gets a request one turn after its last byte, when the library has stopped reading |
| Cookies halved the limit on a head, and near it no status came | The limit was the connection's whole pool, which also holds a copy of the cookies and the reply's head | The pool has 48 KiB, and we hold the head to 16 KiB ourselves |
| A broken download over HTTP/1.0 looked whole | It closes in good order after an error | The connection is reset, on an error, at a stop, and by the kernel if the relay dies |

**Set aside.** Queueing the response before resuming does not stop the read. `SO_LINGER` alone is not enough, since the library shuts the socket down first. Both are from reading, and were not
run. Refusing downloads over HTTP/1.0 would break those behind a proxy that speaks it.

**Cost.** A connection takes up to 48 KiB, not 16: 384 MiB if all 8,192 are in use. A request takes one more turn of the loop.

**Tests.** `Strictness.HeadOnARecording…`, `…TwelveKilobytesOfCookies`, `…OverHttp10`, `ServerTest.AnswersAClientThatHasClosedItsSendingHalf`, `ServerTest.HoldsAHeadToItsLimit…`.
