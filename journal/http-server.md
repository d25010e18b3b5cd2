# The API's HTTP server

## The problem

A launch brings bursts of 2,000 creations, and a backend may send them all to one relay. A creation is
answered only once its standbys are seated, a few round trips later, so nearly all 2,000 are open at once.
The relay has a core to spare for this, and none of it may delay a tick.

## What was tried

The routes are logic without I/O, so the two servers ran the same code. `lab/api_burst` opens 2,000
connections at once, sends a creation on each (ten players who measured 48 sites: 9.8 kB), keeps them open,
and stands in for the mesh with a 200 ms delay: `build/lab/api_burst/api_burst 2000 200 48`. The machine has
32 cores and was shared. Ranges are of three runs.

| Server | Created | Slowest | CPU a creation | Peak memory |
|---|---|---|---|---|
| cpp-httplib, 512 threads (commit 64c5396; one run) | 1,536 | timed out at 15 s | 8.2 ms | 65 MiB |
| cpp-httplib, 2,048 threads | 2,000 | 351-375 ms | 0.89-0.98 ms | 147 MiB |
| The same, server and clients on two cores | 2,000 | 1,143-1,283 ms | 1.00-1.12 ms | 126-159 MiB |
| libmicrohttpd, one thread (commit e57c059) | 2,000 | 999-1,056 ms | 0.44-0.47 ms | 45 MiB |
| The same, on two cores | 2,000 | 1,028-1,088 ms | 0.43-0.45 ms | 45 MiB |

The first guess was that cpp-httplib with a large pool would do, since 512 threads pass 2,000 waits of 200 ms
in under a second. It was wrong because a thread belongs to a connection, not to a request: backends that keep
connections open, as they should, starve those that come next. Each idle connection also polls, and 512 of
them burned about a core.

With a thread for every possible connection it is the quickest of all on an empty 32-core machine, but only by
running on every core at once, and on a relay those cores have ticks due. Held to two cores it is no quicker,
for over twice the CPU. The event loop won: its cost stays on one core whatever backends do, and a waiting
request is an entry in a table. cpp-httplib stays as the client, where blocking is what callers want.

Most of what is left grows with the body: with 5 sites (1.3 kB) a creation costs 0.18 ms.

## On real relays

Four relays of four threads on loopback, with 2,000 creations on 2,000 new connections to one of them:

| | Last ticket | The API thread's CPU |
|---|---|---|
| Plain HTTP, three runs | 0.67-0.75 s | 0.34-0.37 s |
| TLS, two runs | 6.5-6.6 s | 5.5-5.7 s |

A full handshake cost 2.6 ms, with a P-256 certificate and a client that asked for P-384 key exchange. So
over TLS the burst meets its 2 s only on connections that are already open, or spread over four or more
relays. 
## The TLS burst

The guess was that handshakes are simply dear, and that only more threads would help. Eight threads alone gave little,
and doubled the CPU. A profile showed three more things:

- **A spin.** libmicrohttpd 0.9.75 reports a timeout of zero while any handshake waits for its client, and we believed it.
  One client that sent three bytes and stopped kept the API thread 86% busy. It now waits up to 2 ms, and is 0.5% busy.
- **The client chose the suite**: AES-256 with SHA-384, whose key schedule took a quarter of the time, and P-384. The
  server now prefers AES-128-GCM and X25519, which costs such a client one more round trip.
- RSA signatures, which nothing but threads can help. There are up to eight, sharing one listening socket, at nice 5 so
  that they take only what ticks leave. Plain HTTP keeps one.

The same burst on 14 cores of a shared 32-core machine with a load of 42 to 52, one run each:

| Certificate, and the client's groups | 6fa9d79: last ticket, API CPU | Now |
|---|---|---|
| P-256; P-384 first, X25519 offered | 6.2 s, 3.6 s | 1.8 s, 1.1 s |
| P-256; P-384 only | 5.3 s, 2.9 s | 2.9 s, 2.4 s |
| RSA-2048; P-384 first, X25519 offered | 14.4 s, 4.8 s | 3.3 s, 4.7 s |

That was the best of the runs that created all 2,000. Later ones, at a load of 45 to 58, took 2.4 to 4.1 s for the first row and
3.7 to 8.1 s for the last; in a few, the starved relays refused up to 41% as `no_room`. The kernel's figures say why: each API
thread ran for about 0.13 s and waited 1.3 s for a core. So the work now fits 2 s on one idle core with a P-256 certificate, and
should on three with RSA.

On the same machine when quiet, with 20 cores for four relays, all 2,000 were created in 1.0 s with P-256 and 1.2 s with RSA (one run each).

## Total bounds

0.2.1 bounded each request but not their sum. With a token, 4,000 stalled bodies took 2.4 GB and kept it, and 2,000 unread replies or
8,300 idle connections made `/healthz` time out.

The server now counts the bytes of unfinished bodies and unread responses against 64 MiB, and refuses with `unavailable` past that.
Health checks are exempt. The kernel may hold only 64 KiB of a response unsent, or it would hide megabytes from the budget. Every 100 ms a sweep
closes transfers that are over 30 s old, and when bytes or places run short, clients that have stalled for a second: those without a
token first, then the longest waiting. A deadline alone would not do, since the library's starts again at every byte.

One relay on loopback, plain HTTP, sharing three cores of a loaded machine with the client. The client opens its connections as fast as it
can, holds them for 4 s and exits, while another asks `/healthz` on a new connection every 50 ms. Two runs: before and after the first fix below.

| Load | Resident MiB at rest | Peak | Afterwards: first run (3 s), second (8 s) | `/healthz`: median, slowest |
|---|---|---|---|---|
| 4,000 bodies that stop just short of 256 KiB | 53-59 | 272-275 | 272, 60 | 1.5-1.6 ms, 744-795 ms |
| 2,000 clients that each ask for `/metrics` 50 times and read nothing | 53-59 | 140-156 | 156, 60 | 1.1-1.2 ms, 368-897 ms |
| 8,300 idle after one call with a token | 53-59 | 227 | 227, 64 | 1.6-2.1 ms, 235-396 ms |
| 8,300 that never speak | 53-57 | 217-222 | 217, 63 | 1.6-2.1 ms, 265-689 ms |

No health check or status call failed. The peak is well over the budget because each connection also costs about 20 KiB, and a growing
string has spare capacity. So the ceiling is the budget plus 8,192 connections, some 300 MiB. TLS was not measured at this scale.

Trying it at scale found two faults that the small tests had not:

- **The memory was still kept.** The relay tells jemalloc never to return memory, to keep huge pages whole for ticks. The API's threads now
  have an arena of their own that decays in 5 s, and the loop drives the decay, since jemalloc does so only while a thread allocates.
- **A client that closed right after its last bytes was not noticed.** The test for the first fault took 34 s where 5 s were expected:
  the bodies went only at the 30 s deadline. The likely cause is that libmicrohttpd's edge-triggered loop takes a short read for an empty
  socket, and so misses the close behind it. The sweep now signals such a close again, and the test takes 4.7 s.

## Smaller decisions

- **Connections without a token lose their place only when all places are taken.** A fixed deadline would cut
  health checks that keep a connection open, and the library's own timeout is reset by every byte.
- **A refused body is read and dropped, up to 4 MiB.** Closing on a client that is still sending resets the
  connection, and it may never see the 401 or the 413.
- **Each connection is given the certificate of the moment**, in place of the library's single one, so a
  renewal needs no new listener and closes nothing.
- **Bodies are bounded by count as well as by size.** nlohmann's checking parser scans a list each time that one
  of its objects closes, and 256 KiB holds 87,000 empty objects.
- **`variants` of a request** showed that `"team": 1.0` was refused. Whole numbers with a point are now taken,
  below 2^53, where they cannot have been rounded. No variant of a request or a mesh file was misread.
