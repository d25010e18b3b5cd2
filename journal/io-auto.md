# `io = "auto"`: a fast path that has to prove itself

## The problem

AF_XDP gives a core far more room, but nobody could turn it on without thought. F255, F256 and F259 each left a relay that said `xdp-copy` and
ready, and served nothing. Those three are mended, but a host can also rewrite, tunnel or filter packets in ways that no table which we read shows.
Only a datagram that goes out and comes back shows that the path works.

## What to send

| Option | Verdict |
|---|---|
| A packet to ourselves by way of the gateway | [Rejected before](xdp-on-real-hosts.md): nothing obliges it to come back |
| The trunks' own pulses | A thread has trunks only once it has matches, which would then be the test. And a silent trunk is usually a dead peer |
| A new kind of echo | Relays of 0.5.0 would not answer, and it needs its own authentication |
| **The ping with which players time a site** | Every shard of every release answers it. It is authenticated, limited for each key, and never amplifies |

## When to give up

Falling back takes a third of a full relay's room, so a false alarm is an overload. A timeout would raise one for every dead peer or bad link. Each ping therefore
also goes from an ordinary socket, the *witness*, and only a peer that answers the witness counts against the fast path.
It takes 16 such answers over three rounds. With 20% loss each way, a lone answer to the witness comes before the fast path's next with a chance of
0.265, and 16 in a row with 6 in 10^10. One ping a round would take over 3 s for that, so a doubt sends eight. Rounds in which the ring overflowed do not count.

Frames may leave by [exchange](frames-by-exchange.md), which a driver can drop unseen, so that way has pings and doubts of its own. It is only
in use, and so only tested, on a busy thread. That is one reason why each fall back makes the next proof eight times as long.

**A hole in the first version.** A router was made to drop all that three relays sent by AF_XDP, in the middle of a match. None fell back, because each answered
the others' witnesses by its own broken path. Eight rounds with no answer at all, from peers that the control plane hears, now convict too. One run each:

| Broken in play | Players' longest gap |
|---|---|
| One relay's fast path, `auto` | 116 ms, an ordinary takeover. The relay says why it is on sockets |
| All three, `auto` | 1.8 s, with no takeover |
| All three, `xdp` | Nothing falls back, and `mesh check` finds no problem |

While a path is not trusted, the XDP program diverts only the pings' answers. Taking the program off instead would reset many cards' links.
For the same reason `auto` never asks for zero-copy, which gives the card our memory for all that the queue receives.

## Players as witnesses (F371)

A router then dropped only what AF_XDP sent to players. Peers still answered, so none of four relays fell back, and none of 24 clients saw its match end.

Players answer no ping, and frames' acknowledgements exist only at an authority. But every released client repeats its Hello, unchanged, on any link where it hears nothing. So a thread
also gives the path up once over four fifths of its speaking links have done that for eight rounds, unless it was ignoring probes for lack of time. In one run all four were on sockets within 2.9 s, and the longest
wait was 1.9 s, for 0.5.0's clients too. I did not build a true witness, which would answer repeated Hellos by the socket: one player could then convict a full thread by ignoring the other answers.
The price is a needless fall back if players are cut off altogether, or if an idle thread's only player is deaf.

## Limits

- A fault that strikes only some players, or only large packets, is not seen.
- A firewall that drops replies to the witness still lets a path be proved, but only total silence then convicts it.
- The simulator has no ports, so the rule runs in `ProofOfAPath.*` with seeded loss, and the rest in `AutoIo.*`.

## A real driver, and F341

The first run on `virtio_net` under QEMU showed that **release 0.5.0's XDP program does not load on Debian's 6.1 or 6.12 at all**. It had only met Linux 7.3.
The compiler turns `14 <= n && n <= 120` into one comparison of `n - 14`, and older verifiers do not carry that back to `n`. The bounds are now checked apart.
Both kernels also need `CAP_PERFMON`, as the manual had guessed. `tests/xdp/virtio` repeats the run. CI has no older kernel, so run it after any change of the program.

| Kernel | Options | Result |
|---|---|---|
| 6.1 | `--io xdp` | A match is played and saved. No datagram is unsent, bad or left to the socket |
| 6.12 | `--io auto --throng` | Proved in 2.3 s. 1,175 datagrams left by exchange, beside 1,571 frames in all, and the path kept its trust |
