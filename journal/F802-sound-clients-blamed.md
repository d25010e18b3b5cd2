# F802: the gateway closed a frugal client, and gave others the wrong reason

**Found** in a tester's leads, and confirmed in ngtcp2's source.

- `NGTCP2_ERR_STREAM_DATA_BLOCKED` only says that the client has yet to give credit. `write_all` took it for fatal. It now writes what else is due, and tries again later.
- A failed TLS handshake was closed with PROTOCOL_VIOLATION. The client now gets GnuTLS's alert, as RFC 9001 (4.8) asks.

Neither costs anything. Both `Quic.F802…` tests failed without their fixes.
