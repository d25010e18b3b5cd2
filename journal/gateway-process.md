# The gateway gets a process of its own

Debian's ngtcp2 keeps its assertions, some hundreds of them, and strangers have reached four (F700, F740, F800). Mending each does not show that there is no fifth.

## The design

| Choice | Why, and what was rejected |
|---|---|
| The whole gateway moves, WebSocket too | GnuTLS, http-parser and wslay read strangers' bytes as well, and both carriers share their limits. So an abort in QUIC also cuts WebSocket players, who have a second gateway. |
| A new run of `/proc/self/exe` | A fork would hold the mesh's secret, and is unsafe once there are threads. A second program would have to be shipped, and could be another release's after an upgrade. |
| The relay sends the key | A restart that read the files could meet half a renewal, or one that a reload had refused. |
| The child binds the port | Ambient capabilities survive `exec`, so the unit and the chart are unchanged. While it is down, clients are refused at once. |
| It then drops its capabilities and filters its system calls | It runs as the relay's user, and could otherwise open the mesh file. |
| The kernel kills it when its relay dies | Waiting for the end of its socket would miss a stopped child, and hold the port against a relay that restarts at once. |
| It blocks SIGTERM, SIGINT and SIGHUP | systemd and terminals signal every process, and players need their gateway during a drain. |

Strangers' connections now also use the child's descriptors, and not the relay's.

## What it costs against 0.6.0

Measured with three cores of a busy machine. CPU is from `tests/web/gateway_cost.js`, with 40 players and the relays on one core, the two programs taking turns.

| | 0.6.0 | Now |
|---|---|---|
| µs for a WebSocket player's tick: median and range of 3 | 102 (92 to 122) | 90 (85 to 94) |
| The same for WebTransport, of 6 | 97 (63 to 151) | 118 (91 to 132) |
| The gateway's median share of that | 65% | 65% |

The noise is greater than any difference. The share is steadier, since the rest of the relay suffers the same noise, and it did not move.
The child has 13 MiB (PSS), which includes buffers that the relay held before.

In six aborts by signal, a new child listened after 24 to 42 ms, and a native player on WebSocket waited at most 72 ms for a confirmed tick. With one thread held by `ptrace`, the
child was replaced after 10.1 s. No test in the project covers that case.

## The libraries' source

We read the parts that the gateway calls in ngtcp2 0.12.1, nghttp3 0.8.0 and GnuTLS 3.7.9, without Debian's patches, and the subjects of later fixes to the first two. That gave F801 and F802. Left as they are:

- `ngtcp2_conn_update_pkt_tx_time` is never called, though the manual says that it must be. That only leaves pacing off, and a paced frame would be skipped.
- The gateway sends no Version Negotiation and no stateless reset.
- ngtcp2 later mended a loss timer that stays off after a failed check of a path. We did not reproduce it.
- Padding seemed able to exceed the limit for an unchecked address, which ngtcp2 asserts. 8,000 seeds did not show it, and 0.12.1 pads too little for it.

## Fuzzing

`fuzz/quic.cpp` has a small client of our own on GnuTLS, since a library's would refuse to misbehave. Debian's libraries give libFuzzer no coverage, so for long runs we also compiled
their source with `-fsanitize=fuzzer-no-link`, and put that first in `LD_LIBRARY_PATH`. That found F800. After its fix, nothing failed in:

| Runs | |
|---|---|
| 1.8 million | ngtcp2 with coverage |
| 39,000 | ngtcp2 with coverage and AddressSanitizer |
| 220,000 | As CI builds it, from empty corpora, for 84 times as long as CI runs it |
| 3.4 million | `fuzz/gateway.cpp`, on nghttp3 with coverage and AddressSanitizer |

GnuTLS had no coverage, and the client speaks only AES-128-GCM and X25519.

The target's last check, that a silent connection ends, was wrong at first. It gave the gateway one turn, and three inputs left more of the relay's answers than a turn reads.
They pass once those are read, so the check now allows for more turns.
