# The cipher

**Problem.** A match opens ten datagrams and seals ten on every tick. The whole budget for a tick, outside the kernel, is
about 10 µs, and a player's datagram up may average 64 bytes.

**Measured** on a 2.3 GHz Xeon (Emerald Rapids), Debian 12's packages: opening 30 bytes and sealing 120, in ns.

| Library | 10 key pairs | 5,000 key pairs in turn |
|---|---|---|
| ipsec-mb 1.3, AES-128-GCM | 78 | 101 |
| nettle 3.8, AES-128-GCM | 179 | 223 |
| libsodium 1.0.18, ChaCha20-Poly1305 | 893 | 891 |

AEGIS-128L in a newer libsodium was not measured: Debian 12 lacks it, and its 32-byte tag is half of the uplink budget.

**Chosen:** AES-128-GCM through ipsec-mb. ChaCha20 would take 9 of the 10 µs. The guess was that ipsec-mb's 1,008-byte
keys would lose to cache misses; with 10 MB of keys they added 23 ns a pair, since a short message touches only the round
keys and a few hash keys.

**Cost:** the library is x86-64 only. The protocol is plain AES-GCM, and only `crypto/cipher.cpp` names the library.

**Trunks have no handshake.** A sender draws a 64-bit run number, and the key comes from that, both ends and the mesh
secret. So the first datagram to a new peer is useful at once, which matters when a takeover needs a trunk that was idle.
The price is that a receiver which has restarted will accept a recorded datagram again. Every trunk message is therefore
harmless when delayed without limit, which Raft requires of most of them anyway.

## One library's structures outgrew their room

**Problem.** A key's memory is the caller's, and ours was 1,024 bytes. ipsec-mb 1.4 grew the structure to 1,264 under the same soname, so a
relay built against 1.3 and run with 1.4 wrote past every key. The `static_assert` only saw the header of the build. The table of routines
(`IMB_MGR`) is read through macros at fixed offsets, so it could shift in the same way.

| Option | Why not |
|---|---|
| A larger buffer | It cures this version and waits for the next, and does nothing for the table |
| Checking the version at start | A relay that refuses to start after a routine upgrade is still an outage |
| Linking the archive everywhere | It is 15 MB, since the dispatcher names every algorithm: too much for a game's client library |

**Chosen.** Programs link ipsec-mb's archive, so header and code always agree, and a structure that outgrows `gcm::Key` does not compile. The
client library links Nettle, which changes its soname with its structures and runs on any processor. `crypto/gcm.h` is all that either has to
provide, and the target that is being linked chooses. The cipher's tests run with both, and passed under AddressSanitizer with Debian 13's
ipsec-mb 2.0 too. No other library's structure lies in our memory but libxdp's rings, which its header's inline functions define.

Nettle's hash table is 4 KiB, so the client rebuilds it for each of its 120 datagrams a second. The lab's bots, which are linked into the lab, use ipsec-mb.
