# F28: clients with no token kept backends out, and made the API spin

**Found by** the independent test of the backend's API (`tokenless-keep-all-out`, `chunk-line-spins-api`).

**How it showed.** Tokenless clients that each sent a line every 0.7 s held every connection, and the relay closed an idle backend to make room. One request with a
17 kB chunk-size line got no reply, and took a core for 30 s.

**Cause.** Only a connection that had been silent for a second could lose its place, and any request reset that clock. As for the spin, libmicrohttpd 0.9.75 gives up on a
full read buffer only if it runs its own threads. Under our loop it keeps the connection, and says never to wait.

Reading for the same mistake found three more things that strangers shared with backends, or could jam. Their unread console pages counted against the 64 MiB, so a
backend's body got `unavailable`. Each `/readyz` put a question of its own to the control thread. A query of very many parameters was neither answered nor closed.

**Fix.**
- A connection that never showed a token can lose its place a second after it opened, whatever it does. A backend loses its own only if strangers hold too few.
- Strangers have a budget of bytes of their own, and their checks of readiness share one question at a time.
- A stranger's chunked request is answered from its head, and closed. A backend's is closed once the library has left its bytes unread for a second, and while any is open the loop waits 2 ms for news.
- A query of over 64 parameters closes the connection.

**Set aside.** Waiting longer after each turn without progress would also slow a large reply over TLS, which takes many such turns. A deadline alone for strangers' chunks
would leave the library scanning every stuck buffer in every turn.

**Cost.** A backend that sends chunks with a wrong token may see its write fail before it reads the 401. Strangers may hold 16 MiB more.

**What remains.** A newcomer has shown no token yet, so it queues behind strangers in the kernel's backlog. That drains at about one full set of connections a second.

**Stalled TLS handshakes** were mended later. 100 of them took 0.14 of a core and 4,000 took 1.8. The library clears a connection's "ready" mark only when a plain read finds nothing,
and a handshake reads through GnuTLS, so it stays ready for ever. The first remedy, a least sleep of 2 ms, only set the rate of the spin. Now `Handshakes` suspends each unfinished one
after the library's turn, and watches its socket itself. 4,000 take 0.03 of a core, which is the idle relay, and `/healthz` answers in 9 ms. A handshake has 30 s, since a suspended
connection has no time-out. Suspending every connection that had made no request yet would have been simpler, and was set aside: one that is being told 400 waits to write, and would have slept.

**Tests.** `Strangers.*`, `Daemon.PagesThatStrangersLeaveUnreadTakeNoRoomFromABackend`, `ServerTest.ClosesOnWhatTheLibraryCannotGetPast`, `TlsTest.SleepsWhileAHandshakeIsStalled`.

## The queue no longer drains at one set a second

Every stranger had a second to show a token, and a newcomer waited for all those seconds. Now, once a stranger has had to make way, others make way at once for as long as the places stay full, beginning with the address that holds most.
So the kernel's queue drains as fast as the server accepts, and a backend's few connections are the last of the newcomers to go.

Ending the grace for all was dropped on paper: a backend that opens more connections than there are places would close its own handshakes. So an address from which a token has come keeps it.

**Cost.** In a flood the API's threads accept and close without pause.

**Left.** Strangers that share a backend's address, as behind a proxy that passes TCP through, cannot be told from it before their requests. There a new connection still waits a second for each full set ahead of it.

**Test.** `Daemon.F28*` counts the server's waits, not time. It failed without the fix. Its second case, with a shared address, is expected to fail.

**A regression,** from a tester's `flood-shuts-out-new-backend`: with one silent connection from each of 8,400 addresses, a new backend was the address with most, and lost handshakes. Strangers that have had their grace now go first, oldest first. The script still failed with that alone, so an address now counts as having most only above an eighth of the places.
`Strangers.F28*` checks that; it was not run without the fix. A flood from very many addresses that renews every place within a second can still cut the handshakes of a backend that has yet to show its token.
