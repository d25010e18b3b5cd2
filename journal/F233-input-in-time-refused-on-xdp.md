# F233: one input that was sent in time was refused

**Found by** the audit's check `in-window-keeps-its-tick`, in seed 250007 with `--io xdp --step-us 200`, on a busy machine.

**How it showed.** A late player's input for tick 16 of a new match was sent at most 138 ms after that tick was due, and was refused as 11 ticks late. One relay had just been cut off from players, and another had begun to drain. Six more runs of the seed showed nothing.

## The cause: the audit timed the input at the wrong relay

The audit took an epoch's authority to be the relay from which most of its frames came *directly*, and a frame to be direct if it came from
the relay that the client library then named as authority. But in a handoff the heir announces itself while it is still passing on its
predecessor's last frames. A few mislabelled frames are usually outvoted. A match that is born on a relay which is cut off from players has no
direct frame at all, so they decided. An input then counted as arrived when it was sent to a *standby*, which had yet to pass it on.

To provoke that, a throwaway saboteur cut a relay off from players, founded matches near it and drained it or another. Each record was judged by the old rule and by the new.

| Two runs of 45 s each, on AF_XDP and on sockets | Epochs | Old rule names a relay, and the new none | Convictions, old rule | New rule |
|---|---|---|---|---|
| Drain after 0 to 0.5 s | 284 | 12 | 0 | 0 |
| Drain after 0.2 to 0.9 s | 240 | 25 | 0 | 0 |
| All relays also stop for 35 ms in each 95 | 234 | 25 | **2** | 0 |

One conviction was on AF_XDP (tick 27, sent at most 136 ms late, refused as 10 ticks late, and by the relay's own account 151 ms late), and the
other on sockets (tick 33, 142 ms). So it takes a new match, a cut, a handoff and a busy machine, which are the circumstances of the original,
and AF_XDP has no part in it. The original's record was not kept, so this is the same symptom from the same faults, and not a replay.

**Fix.** The wiretap opens Routes too, and a frame is direct only if a winner's Route names that relay for the frame's own epoch. That gives up 0.2 to 0.6% of the check's applications in these runs.

## The other suspects

| Suspect | Tried | Result |
|---|---|---|
| The veth's kernel thread held it up, which was our first guess | The audit's veths have no such thread, but one core can queue a datagram for another that is emptying the queue. Six senders on four cores sent 8 million datagrams | 2.8% were stamped after `sendto` returned, 55 of them over 1 ms after, and the worst 2.3 ms. It would take 29. With a queue for each core, which the audit now has, the worst of 8 million was 0.08 ms |
| [F234](F234-an-input-left-out-held-the-rest.md) | Read | The audit already dated an input by the last of those before it |
| A tick closes over an input that waits in an inbox or a ring | Read | Every turn empties the inbox first. The program stamps a packet only after it has reserved its place |
| A full ring or veth | Read | Excused or counted by the audit |
| A time namespace (F259) | `Xdp.ArrivalsAreByTheClock...` | A real bug, but the audit has none. Each port now measures the distance between the clocks with its test packets, and the program adds it |
| A later copy overtakes between ring and socket | `InTurn.*` | Possible by up to 1 ms, which was allowed to save a read. Reading the ring first saves it without any slack |
| The same between the two sockets of `trunk_bind` (F340) | `SplitPort.GivesWhatWaited...` | **A real bug, on sockets too.** Trunks were always read first, so after a stall a standby's late copy was judged before the player's timely one. The audit has no `trunk_bind` |

Both kinds of port now merge their two sources with one class, `InTurn`, strictly by arrival.
