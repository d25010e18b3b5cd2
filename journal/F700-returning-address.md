# F700: a WebTransport client that returned to an address aborted the relay

**Found** by a tester, with `connectors/returning-address-kills-relay`. A client without a ticket changed its port and changed it back, and the relay died at
``conn_start_pmtud: Assertion `!conn->local.settings.no_pmtud' failed``.

**Cause.** While ngtcp2 0.12.1 checks a client's new address, it keeps the old one to fall back on. A packet from the old one takes a branch of its own in
`conn_recv_non_probing_pkt_on_new_path`, which starts MTU discovery without asking whether that is turned off.

**Fix.** ngtcp2 never sees a return. `QuicPath` gives it a count of the client's moves where it compares ports, and carries the real port in the flow label, which it only
copies. A return is thus a move like any other, and ngtcp2 still checks each address and limits what it sends there. The count is that of ngtcp2's present path, plus one, so
we keep no state, and a packet that fails to decrypt changes nothing. Which of our addresses answers now rides along too: before, any packet with the connection's id set it.

| Rejected, by reading the source | Why |
|---|---|
| Leaving MTU discovery on | The same branch asserts that discovery is not running, and it is after a challenge of under 1,200 bytes, which is what a rebinding gets. |
| Closing a connection that moves | NATs move sound clients. |
| Showing ngtcp2 one address for good | We would have to check addresses ourselves, or a player could aim its frames at anybody. |
| Catching the assertion with `longjmp` | It needs `abort` replaced for the whole process, or a static ngtcp2, which would miss Debian's updates. |

**Cost.** A return takes one round trip of checking, as any move does. A connection is closed at its 65,535th move.

**Test.** `Quic.F700AClientThatReturnsToAnAddressPlaysOn` dies at the same assertion when ngtcp2 is shown real ports.
