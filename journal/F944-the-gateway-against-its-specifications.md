# F944 and F945: the gateway and the native WebSocket departed from their specifications

**Found by** a tester, who read them against RFC 6455, RFC 9000, RFC 9114 and WebTransport's drafts, and showed each on a real relay with `spec-mismatches`. Chromium played in spite of all.

| Departure | Cause | Now |
|---|---|---|
| A PATH_RESPONSE took 21 ms, and an acknowledgement up to 50 | Our delay was added to ngtcp2's. | The first leaves at once, and the delays overlap. |
| A ClientHello's swapped packets cost a retransmission | The filter dropped every late packet of a handshake. | It does so only after an acknowledgement, which ngtcp2's abort needs. |
| Silence for another version, a bad token, or a closed connection | Not written | Each is answered. |
| Packets of 1,252 bytes in the handshake | One size for all | Only a large datagram passes 1,200. One that the client does not take is skipped, where it closed the connection. |
| The client's SETTINGS and resets were ignored, and a CONNECT needed no scheme | Only stream 0's data was read. | `ControlStream` reads them, and each fault has its code. The answer names its draft. |
| Wrong upgrades got 101, and some right ones 426. No Close frame was sent. | Fields were compared as plain text. | `websocket::Fields`, for both ends |
| The native client took any answer that had the right key somewhere, answered no Close, had a key of hex digits, and named an address to TLS (F945) | Short cuts | As the RFC says |

**Cost.** A gateway thread keeps the last packets of 4,096 closed ids. A hand-made client that left out SETTINGS, `Host` or `Connection` is now refused.

**Left.**

- After a migration the gateway keeps the client's old id, so an observer can link the two addresses. A spare id would reach an abort in ngtcp2 0.12. We tried `disable_active_migration`, and `Quic.AClientPlaysOnAfterAnyMovesAndLosses` then failed:
  a client that had moved no longer played. `QuicRules.AClientThatMigratesIsAddressedByANewId` is expected to fail.
- From a round trip of 200 ms, an idle connection's acknowledgement takes 26 ms for the stated 25. ngtcp2 itself waits all of whatever is stated.
- Only draft 02 is spoken, which the manual now says. A browser that drops it falls back to WebSocket.

**Tests.** `QuicRules.*`, `*.F944*` and `NativeWebSocket.*` failed without the fixes. Only the script checks the name that TLS is given.

**A second attempt at the id.** We let spare ids through the filter. A client that migrated was then addressed by its new id, but ngtcp2 aborted in two of the `Quic.F740*` tests, so any client could have ended the gateway.
Feeding it the spare only at the move would mean forging a frame inside the decrypt callback, and it would still hold two ids. That was not built.
