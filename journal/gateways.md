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

## What a player costs

Three runs of `tests/web/gateway_cost.js`, in µs of the relays' CPU for a player's tick. The machine's load average was about 70.

| | Direct | Entry relay | WebSocket | WebTransport |
|---|---|---|---|---|
| All threads | 14.7, 12.5, 12.7 | 15.5, 16.9, 15.4 | 41.4, 50.8, 49.3 | 62.4, 52.6, 53.6 |
| The gateways' threads | | | 29.4, 35.3, 35.5 | 43.9, 40.2, 37.9 |
| Times an entry relay's, where the goal is 3 | | | 2.7, 3.0, 3.2 | 4.0, 3.1, 3.5 |

No profile was taken. A forwarder pays for two sends and two receives a tick, and the seat still pays what a direct player costs. The
option that would save the second pair is the first in the table above.

## The demo keeps its bridge

`scripts/demo --play` was to use the package if its first build got no longer. From cold, `scripts/build-web` took 166 s and 143 CPU-seconds, and it
needs micromamba, Node.js and Emscripten, none of which the demo needs today. Committing the WebAssembly would put a binary beside the sources that
it must follow. The page's sliders also shape the link in the lab, which a browser's own connection would bypass.

## What use by the manual found

- **F291.** The test's hidden tab had no timers and lived on its messages, which proved nothing about a tab whose messages stop. In Chromium with
  `IntensiveWakeUpThrottling:grace_period_seconds/3`, both hidden WebSocket tabs timed out when their gateway was killed, and the WebTransport tab,
  whose timers kept firing once a second, did not. The throttle takes only timers that have repeated about five times, so each message now starts
  the timer afresh. A hidden tab also answers every message, where it had waited 50 ms after its own last turn, which could mean a second. With both
  changes, all three tabs stayed through two kills. They were not tried apart. A worker would escape the throttle too, but the game's calls are synchronous.
- **F292.** Under Vite's development server the manual's example could not load `core.wasm`: the script is moved, and the file is not. The module is now
  inside the script, which takes a Vite build from 118 to 151 kB gzipped. An option for its URL would have left the default broken.
- **F290.** A relay took an expired certificate, or one for another name, without a word, and a browser cannot tell its page why it refused. The relay now
  logs it. Refusing to start would have let a lapsed certificate stop matches that use only UDP.
- Behind a 40 kbit/s line with 1.6 s of buffer, a UDP player stayed 1 tick behind, a native one on WebSocket up to 9, and a page on WebTransport up to 28.
  A page on WebSocket was up to 25 behind in one run and **218** in another, in which it also changed gateways. All caught up within half a second of the
  line clearing. The gateway skips only once the kernel holds unsent bytes, and cannot recall those in the line's buffer.
