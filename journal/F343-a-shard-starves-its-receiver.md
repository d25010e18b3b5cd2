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
| Stay out of real time while any interface has an ordinary polling thread | **Kept at first.** We feared that a shard at nice -10 would still starve one at nice 0. It did not |
| Ask only about the relay's interface, on AF_XDP, at the start | As it was. It missed sockets, a card under a bond or VLAN, a card for trunks, and later changes |
| Look from the control thread | A look may read all of `/proc`, or wait for the kernel's lock on network configuration. So it has a thread of its own |
| Raise the polling threads | The packaged relay has no such right, and they are the host's |
| Date inputs earlier than their stamps | Nothing says by how much |

With relays on sockets, threaded NAPI was turned on for a veth and its threads then raised. Shards used to stay in real time throughout. Now they leave it and return.

**What that left.** The mended run's one violation came 3.8 s after the threads were lowered, before the relay's next look at 5 s. A container with its own network cannot see the host's card.
`ksoftirqd` is an ordinary thread too, which was not measured. And an unrelated interface with threaded NAPI costs a relay its real time.

## Mending the kind

No look finds every receiver, so the shard must be harmless to any. The same probe and stalls, with polling threads at nice 0, in two shapes: four relays with a core each asked for 900 matches,
and four on one core asked for 200. The machine was compiling. Each figure is one run.

| Shard | A core each: violations of promise 2; longest wait, ms | One core |
|---|---|---|
| The watcher, so never in real time | 0; 5.6 | 0; 7.8 |
| Real time, resting for twice the kernel's work that fell in its sleep, up to a third | **542**, **1,011**; 51, 92 | **111**; 84 |
| Real time only while it sleeps for half of its time | 0, 0; 8.7, 10.5 | 0, 0; 5.2, 8.2 |
| The same, but only as far as it is *deaf* | 0, **9**, 0, 0, 0; 4.7 to 17.8 | 0, 0, **1**, **2 or more**; 6.6 to 10.0 |
| **Kept:** and never while it is wholly deaf | 0, 0, 0; 11.8, 15.4, 4.9 | 0, 0; 8.0, 10.4 |

- **Rests failed** (branch `tried/rests-for-the-kernel`), though the meter was right and they stood at a third. I had wanted them because they keep real time through a failure. But a rest is shared by every ordinary thread,
  and is wasted when none waits, so both the shard and its receiver fell behind. The fair scheduler does this job already.
- **Weight starves too.** Beside a spinning thread at nice -10, one at nice 0 got a tenth of the core, and beside nice -3 a third. Receiving needs a quarter. The first runs hid this, probably because
  autogroup gave the relays one weight between them. Shards and the unit now have nice -3.
- **Short slices do not replace real time.** With slices of 0.3 ms for either thread, the other still lost the core for 4 ms at a time, which is the kernel's tick.
- Not built: asking whether anybody waits, by yielding or through an idle thread, since a control group with credit wins every such contest.
- **The rule of a half was too dear.** I had thought that real time bought little. On a quiet machine, in half-seconds that were 60 to 79% busy on sockets, a shard that kept it had 0.00 to 0.04% of its
  frames late, and one under the rule up to 1.95%, in three runs each. Mostly the API's thread took the core, for up to 3.7 ms.

So the shard measures the harm itself. If it holds the receiver up, nothing is stamped during its turns. Its *deafness* is the shortfall of stamps in the first 0.75 ms after each waking. All shards wake on the
same beats, so this should also show when a card spreads packets over their cores, which was not run. It needs no right and no view of the host, and the watcher is gone.

- The window first began when the shard got its core. A receiver that outranks it has then just finished, so healthy shards seemed partly deaf and stepped back. It begins when the sleep was meant to end.
- A deaf shard at first kept real time for bursts of 4 ms. But it can step back only between turns, and a takeover's are longer. On one core, relays in real time also starved those that had stepped back,
  probably: play resumed after up to 1.9 s.

**What remains.** A deaf shard looks again every 5 s, for a dozen turns, and one that falls deaf takes some tens of milliseconds to know. On a quiet machine three more runs
had no violation, and longest waits of 6.5, 8.6 and 3.9 ms, where the lab allows 5. Senders that share the shards' cores make them seem deaf, so loopback does not count. Neither `ksoftirqd` nor a container was run.

## Is `SCHED_FIFO` 50 a fair model in the lab?

Yes, of a card as it comes: its receiving runs on return from the interrupt, ahead of every thread, and 50 is what the kernel gives threaded interrupts. The lab uses threaded NAPI only to move a
veth's work off the sender's core. That work is still charged to the relay, and no limit of the checker moved. The checker allows 5 ms between sending and arrival, which at this priority is true.

But it covers less. It hides this bug, and it never hands work to `ksoftirqd`, as a real card does under a flood. So the lab's runs say nothing of either, and figures from before and after the change are not comparable.

## Guilty until seen idle

Deafness could be learnt only by doing the harm, so it is gone, and with it the looks every 5 s. A shard now takes real time only while the kernel's ordinary receivers are **seen** to use under 1% of a core for each shard.
So little is served in its rests, which come at least every 4 ms of work unless one turn is longer. That is no worse than the fair scheduler's slices. The meter works as well outside real time, and no longer depends on who sends when, which ends F420.

| Other ways | Judgement |
|---|---|
| Poll the card from the shard | A polling thread that is waiting for its core already owns the queue |
| Take the core's going idle as proof that nobody waits | Nothing cheap and unprivileged says so within milliseconds |
| Keep deafness for containers | That keeps the fault there |

**Cost.** A container that hides the kernel's threads gets no real time, and so the lower limit and up to 2% of frames late, unless it shares the host's process ids or its shards are raised. A busy `napi` thread of an unrelated interface on the same cores costs the same.
In 19 full houses that were not void, `ksoftirqd` never took the traced survivor out of real time.

**Left.** A receiver that goes from idle to busy at once is noticed within 50 to 200 ms, and has only the rests until then. A host that takes the receiving core still delays stamps (F1512).
The runs with polling threads at nice 0 were not repeated: the rule there is the first table's "never in real time".

One light trial on AF_XDP checked the switch, with 80 matches and a kill. All four shards left real time 49 ms after the polling threads were lowered, stayed out for the 6 s that this lasted, and were back 1.0 s after those were raised. It had no violation.
