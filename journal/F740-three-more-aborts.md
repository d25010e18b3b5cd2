# F740: three more things that a stranger could send aborted the relay

**Found** by a tester, with the three scripts below. Each cause was read in ngtcp2 0.12.1.

| Script in `specs/` | Cause | Fix |
|---|---|---|
| `bare-hello-kills-relay` | Only transport parameters set the version. ngtcp2 misses them when the handshake ends, but asserts the version at its first write. | The callback for a new key fails without them, and the client is told `missing_extension`. |
| `second-move-kills-relay` | After a rebinding two paths share the client's id. Once a spare takes over, each retires it, and a second retirement is "unreachable". | `QuicFilter` |
| `repeated-new-id-kills-relay` | An id below Retire Prior To is retired each time that its frame arrives. | The same |

Eleven places in ngtcp2 retire an id, and from outside we cannot tell which will. But all need a second id. So the callback that decrypts a packet blanks each
NEW_CONNECTION_ID, unless it retires the id in use. That one replaces the old on every path at once, so ngtcp2 holds exactly one id, and hears of each once.
The blank is a PATH_RESPONSE to no challenge: a PING would turn a probe into a move, and padding alone would not be acknowledged.

Our reader of frames has to agree with ngtcp2's, which takes any unknown type with bit 3 set for a stream. Where ours stops, it writes a type that ngtcp2 refuses too.

A newer ngtcp2 has no such abort, but Debian 12 has none.

**Cost.** One more pass over the frames of each packet. The rest touches only clients whose own ids are not empty, so not Chromium:

- The gateway's packets keep their id when the client moves, so an observer can link the two addresses.
- A move under a new id is followed from its second packet, and a probe from another address is answered only once the client moves there.
- A spare that was blanked is never retired.

**Tests.** The four `Quic.F740…` tests each died at the script's own abort with the fixes switched off.
