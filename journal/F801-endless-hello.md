# F801: a stranger's ClientHello had no limit that held

**Found** by reading GnuTLS 3.7.9, for F731. The gateway set `gnutls_handshake_set_max_packet_length` to 16 KiB. But that is checked when a whole message is hashed, and a
message may claim 16 MiB. So only the rate of reads bounded what each of a thread's 1,024 pending connections could make it hold: some megabytes, by our reckoning. We did not run a relay out of memory.

**Fix.** The gateway counts the bytes of a client's handshake itself, over both TCP and QUIC, and closes at 32 KiB. The cost is one addition for each read of a handshake.

**Tests.** `Quic.F801…` and `TlsStream.F801…` both failed with GnuTLS's limit in place of ours.
