# F727: a rebinding broke WebTransport at a gateway of several threads

**Found** by a tester, with `outside/rebinding-breaks-webtransport`: pages lost about 400 ms of frames, and stayed on WebSocket.

**Cause.** Each thread has its own socket and connections, and the kernel chose the socket by the client's address.

**Fix.** A classic BPF program chooses it by the first byte of the connection id, which needs no privilege. Every id that the gateway issues keeps the first byte of the one
that the client made up. Putting the thread's index there was rejected: it holds only while the kernel numbers the sockets as we do.

**Cost.** An id has 56 random bits where it had 64, and a connection's ids share a byte. A client can choose its thread, as it could by trying ports.

**Test.** `QuicThreads.F727…` failed without the program. In Chromium, the script's three pages now have no input refused, and a longest gap of 24 ms.
