# F1182 and F1183: what the client lost by its move to OpenSSL

**Found by** a review and a tester, with `tls-flood-freezes-game` and `older-proxy-shuts-players-out`. Both came with [F731's fix](F731-certificates-that-shut-players-out.md), and were never released.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| F1182 | A server that sent session tickets or HelloRequests without end held one `tw_client_update` for 8 s. | OpenSSL reads on while it finds records without data. | One call into it may read 16 KiB. The script's longest frame took 27 ms. |
| F1183 | Behind a TLS 1.2 proxy without RFC 5746's extension, no player got in. | OpenSSL 3 refuses such a server. | It is accepted, and renegotiation is refused. |

**Left as it is.** The first dial starts OpenSSL on the caller's thread. We measured 2 to 3 ms of CPU for that, once, and 1 ms for each ClientHello. It happens only while UDP is blocked.
`client.h` sets no time for a call, and does promise that a thread is started only to look up a name. Starting OpenSSL in `tw_client_open` would charge every player who never needs it.

**Tests.** `NativeWebSocket.F1182...` and `Proxy.F1183...` failed without their fixes.
