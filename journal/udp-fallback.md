# Native clients where UDP is blocked

## The problem

Such a player heard nothing for 120 s, and its ping found no site, so a backend could not even place its match.

## How the client knows

| Sign | Why not, or why |
|---|---|
| Nothing has come by UDP for a second | Many firewalls block only the way out. Frames then go on until the player times out, 5 s later. |
| A tunnel as a second interface, always open | Every player of a mesh with gateways would cost them a connection. |
| **The match is lost, and three rounds of Hellos get no Welcome** | It tests both directions, costs nothing in health, and a takeover does not trip it, since standbys answer. |

The same Hellos tell when to return. Five answered rounds are needed, or a line that passes one datagram in ten would flap. Sending
inputs both ways to test UDP was rejected, since the relay would move the link back and forth.

Measured at 20 ms, in `tests/web/gateway.test.js`: the gap is 1.11 to 1.12 s when UDP is cut in mid-match.

## A spare channel

With one channel, the silent death of its gateway cost 637 ms, of which the handshake grows with the round trip. With a second kept open by
those Hellos it cost 499 ms (one run each). A browser loses 110 to 270 ms, because there the client sees both gateways as interfaces.

## TLS

Mbed TLS and wslay cross-compile with CMake and need nothing else. GnuTLS would have brought GMP and libtasn1 to every port. The client takes any
certificate. Checking would need a store of roots on each platform, would fail behind the very proxies that block UDP, and would protect
nothing: the datagrams are sealed end to end. What a gateway itself says is taken only as printable text, and as URLs of further gateways.

`getaddrinfo` blocks, so a name is looked up on a thread, and the library is marked so that it is never unloaded under that thread.
