# F731: a reload took certificates that shut players out

**Found** by a tester, with `connectors/certificate-locks-native-out` and `outside/large-chain-closes-gateway`.

| Case | Cause | Now |
|---|---|---|
| A chain of 17 kB | GnuTLS's limit on a handshake counts the server's messages too. | Only the client's count (F801). GnuTLS's default limit still bounds the whole. |
| An Ed25519 or RSA-PSS key | The client's Mbed TLS 2.28 offers neither signature. | A reload to such a key is refused. A relay that starts with one logs it and serves, since its matches do not depend on it. |
| A proxy with only TLS 1.3 | Mbed TLS 2.28 has no TLS 1.3. | The client uses OpenSSL 3. |

For the last, we looked for a switch or a package. Debian 12 has only 2.28, whose experimental TLS 1.3 is compiled out.

| Another library | |
|---|---|
| GnuTLS, as the gateway has | It brings GMP and libtasn1 to every port. |
| wolfSSL | Its licence would bind every game. |
| OpenSSL on Linux, and Mbed TLS on the ports | Most players are on Windows. |
| **OpenSSL everywhere** | Built. The relay's HTTP client needed it already. The ports' copies read no settings and load no modules. |

On Windows its headers must come after Winsock's, whose macros they undo. The ARM64 library is now 4.5 MB, and each port takes about two more minutes to build.

**Cost.** A reload that 0.6.0 took may now be refused.

**Tests.** `Quic.F731…` failed with the old limit. `GatewayProcess.F731…` failed against a program without the refusal. `Proxy.F731…` was expected to fail until the library changed.

**Two more,** from a later tester's `renewal-locks-players-out`: Chromium takes no key on P-521 or P-224, and Mbed TLS no chain over 16 KiB. A reload to either is now refused by name, like the others.
Both are cases of `GatewayProcess.F731…`, which were not run without the fix; the script showed them.

**And one more.** A tester's reload took a certificate that an Ed25519 authority had signed, which 0.6.0's library cannot read. It is now refused by name. That case failed without the fix.
