# Porting the client

**The problem.** A studio's engineer could build the client only for x86-64 Linux: it had `prefetcht0` in assembly, SSSE3 in the
delta codec, Intel's cipher library, and Linux's socket options.

**The cipher** is Nettle, on every platform, so that the library that players run is the one that the tests run
([cipher.md](cipher.md) has the figures).

**The delta codec.** SIMDe would have translated the intrinsics, for one more dependency on every platform. The client only applies
deltas, and the plain loop for that is three lines, so `delta_plain.h` has the three inner steps and a test holds it to the format.

**Sockets.** One file with `#ifdef` around each call was shorter, but the systems differ in what matters, not in spelling. Winsock
fails the *next receive* when a send draws an ICMP error, which is just what a dead authority causes, so `SIO_UDP_CONNRESET` is off.
It reports an oversized datagram as an error, and it has no receive stamps. Each system has its own file behind `socket.h`.
POSIX uses `SO_TIMESTAMP`, which every BSD has, in place of Linux's `SO_TIMESTAMPNS`: microseconds are enough.

**Libraries for the cross builds.** Debian has no MinGW builds of libsodium or Nettle, and multiarch packages would change the
machine's architectures. The script builds both from Debian's source packages, in about a minute, and links them in. Debian's
libsodium source has no `configure`, which the first attempt assumed.

**C#.** `Span` and function pointers would be neater, but Unity projects differ in which they have, and `unsafe` needs a project
setting. Views are `IntPtr`, and every structure that a frame touches is blittable. The test counts the thread's allocated bytes
over a whole match, and compares each structure's size with C's on both other platforms.
