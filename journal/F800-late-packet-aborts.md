# F800: a late QUIC packet aborted the gateway

**Found** by `fuzz/quic.cpp`, after about 100,000 visits: ``ngtcp2_put_uvarintlen: Assertion `n < 4611686018427387904ULL' failed``. It repeats on Debian's library, and needs no ticket.

**Cause.** Once a client acknowledges an ACK, ngtcp2 forgets the packets that it named. If the newest, N, is forgotten and N-1 then comes, `conn_create_ack_frame` writes
the two as separate ranges, with a gap of -1. Later versions have a case for that. A sound client's acknowledgement is itself the newest packet, so it takes one of two tricks:
N-1 carries the acknowledgement, or an Initial packet does that has a bad frame after it, which ngtcp2 heeds in part and then does not count.

**Fix.** `QuicFilter` blanks the ACK frames of a packet that is not the newest so far, and in the handshake drops such a packet. It reads the number from the nonce.
Expanding the header's short number would not do: ngtcp2 discards some packets after decrypting them, so a client could make its expansion differ from ours.

**Cost.** A reordered packet's acknowledgements wait for the next. A reordered packet of the handshake must be sent again. Late datagrams still pass.

**Tests.** Both `Quic.F800…` tests died at that assertion with the rule switched off.
