# Gateways: a way in without UDP

## The problem

A browser could not play, and a player behind a firewall that blocks UDP waited 120 s for an error. A trial had shown that the client
compiles to WebAssembly, and that an echo costs a server 10 µs by UDP, 35 µs by WebSocket and 66 µs by WebTransport.

## Where a connection ends

| Option | For | Against |
|---|---|---|
| In a shard, as another `Port` | No further hop, and trunks bundle the datagrams | Handshakes and TCP would need rings to and from each shard. Every mesh would need entry relays, and a Route would need URLs, which 0.5's clients cannot read. |
| A connection to each seat | No detour | Every relay needs a name and a certificate, and each new seat costs three round trips. |
| **A forwarder of sealed datagrams** | Shards, the protocol and the simulator do not change. It holds no key, so it can break no promise. | One more UDP send and receive each way |

Only the third was built. Its two gateways appear to the client as two interfaces, so the code that moves between Wi-Fi and cellular also
survives a gateway's death. A Down names its link by one byte, so each connection needs a UDP socket of its own.

## Libraries

Boost.Beast would have added a second TLS library and the slowest file of the build. wslay, http-parser, GnuTLS and ngtcp2 are C, and Debian's.
Debian's nghttp3 has no WebTransport, so it serves only for QPACK.

## Tickets

0.5 refuses bytes after a ticket's fields. An extra relay with the URL for its site would have shown a game a false site in a ping. But 0.5
hands a site on as a C string, so whatever follows a NUL is invisible.

## Who gets room

The gateway cannot check a ticket, but only a ticket's holder gets a Down from a relay. That divides connections into pending ones and tunnels,
with separate room and separate time. A fixed limit for each address was rejected: schools and carriers put many players behind one, and
those are the networks that block UDP.

## What failed

- The first Offer was skipped as if the line were full, since the answer to the upgrade was still in our buffer. Browsers hid this by probing
  100 ms later. A test with a client that does not probe found it.
- Emscripten's libc++ has no `from_chars` for `double`, which Skyline Brawl's setup uses. `loadPredict` gives a module's missing functions stubs
  that throw, so such sources can be left out.
- conda-forge's Emscripten brings a `cc` of its own, so it goes last on PATH.
