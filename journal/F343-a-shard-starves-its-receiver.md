# F343: a real-time shard starves the thread that receives for it

**Problem.** In [a full house on AF_XDP](full-house-on-xdp.md), two of three runs with shards above ordinary threaded NAPI had a violation, whose records were not kept.

## Reproducing it

Three relays on AF_XDP shared one core with their veths' polling threads, whose priority was lowered just after the start. They were asked for 200 matches for 20 s, and the busiest
was killed. Four players in ten stalled for 220 ms every 2 s, so that many inputs came near the window's end. Every 2 ms a probe sent a datagram over a survivor's veth to a plain
socket, and compared the kernel's stamp with the time of sending. The machine was busy. Each figure is one run.

| Shards | Polling threads | Violations | Longest wait for a stamp, ms |
|---|---|---|---|
| Real time | Nice -20 | **24**, **57**, 0 | 26, 57, 10 |
| Real time | Nice 0, the kernel's default | 0, **50** | 9, 27 |
| Real time | `SCHED_FIFO` 50 | 0, 0 | 2.7, 1.6 |
| Ordinary | Nice -20 | 0, 0 | 5.4, 1.7 |
| Ordinary | Nice 0 | 0, 0 | 3.7, 4.4 |
| Mended | Nice -20 | 0, **1** | 6.4, 7.5 |
| Mended | Nice 0 | 0, 0 | 7.9, 6.1 |

There was none with 90 matches and no kill, nor in one more run of the original full house. So this is the same set-up, and not a replay.

**All were of promise 2**: an input that was sent 85 to 145 ms after its tick was due lost that tick, and its verdict said so. Those that were dated came nearly all in bursts of under 200 ms.
In the run with 50, both survivors had a probe, and by the slower one every such input was stamped after its window. In the first two only one survivor had a probe. It accounts for
most of theirs, and the rest may have been the other's.

**Whose fault.** An input arrives at the kernel's stamp, so the verdicts were right by the letter, and the lab convicted because it takes sending for arrival. But the stamp is used so that
a busy relay makes no input late, and here the relay's own priority delayed it. So the fault is the relay's, and the checker stays as it is. The probe's socket shows that it does not need AF_XDP.

## Options

| Option | Judgement |
|---|---|
| Stay out of real time while any interface has an ordinary polling thread | **Kept.** We feared that a shard at nice -10 would still starve one at nice 0. It did not |
| Ask only about the relay's interface, on AF_XDP, at the start | As it was. It missed sockets, a card under a bond or VLAN, a card for trunks, and later changes |
| Look from the control thread | A look may read all of `/proc`, or wait for the kernel's lock on network configuration. So it has a thread of its own |
| Raise the polling threads | The packaged relay has no such right, and they are the host's |
| Date inputs earlier than their stamps | Nothing says by how much |

With relays on sockets, threaded NAPI was turned on for a veth and its threads then raised. Shards used to stay in real time throughout. Now they leave it and return.

**What remains.** The mended run's one violation came 3.8 s after the threads were lowered, before the relay's next look at 5 s. A container with its own network cannot see the host's card.
`ksoftirqd` is an ordinary thread too, which was not measured. [The promises](../docs/promises.md#what-the-promises-assume) now say so. And an unrelated interface with threaded NAPI costs a relay its real time.

## Is `SCHED_FIFO` 50 a fair model in the lab?

Yes, of a card as it comes: its receiving runs on return from the interrupt, ahead of every thread, and 50 is what the kernel gives threaded interrupts. The lab uses threaded NAPI only to move a
veth's work off the sender's core. That work is still charged to the relay, and no limit of the checker moved. The checker allows 5 ms between sending and arrival, which at this priority is true.

But it covers less. It hides this bug, and it never hands work to `ksoftirqd`, as a real card does under a flood. So the lab's runs say nothing of either, and figures from before and after the change are not comparable.
