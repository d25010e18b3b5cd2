# F420: deaf, or only unspoken to?

The stamps [no longer decide](F343-a-shard-starves-its-receiver.md#guilty-until-seen-idle). Only the meter of the kernel's threads remains.

**Problem.** A shard takes few arrival stamps during its turns to mean that it [starves the kernel's receiver](F343-a-shard-starves-its-receiver.md), and leaves real time.
On the [launch's machines](holding-the-launch.md#late-ticks) it was only keeping bots from sending, and to leave made ten times as many ticks late. Senders that keep to beats of their own, as entry relays do, could leave the same gaps.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Tell the two apart by the stamps | Both are a gap and then a dense run, since bots send in batches |
| Ask whether round trips grow | A bot that holds a datagram to imitate a link lengthens them just as a starved receiver does |
| Keep real time while the core still goes idle | It would step back in a takeover, when real time matters most |
| Have the operator raise the shard | As it was. The default stayed wrong |
| **Bound deafness by the work of the kernel's ordinary receivers** | Kept |

A thread that has held packets back must in the end do their work. So every 50 ms the control thread reads the CPU clocks of `ksoftirqd` and the `napi` threads that a shard could outrank, on its cores.
At 3 million datagrams a second for a core, that gives the largest share that can have waited. This acquits and never convicts, so unlike the first watcher an unrelated interface costs nothing by itself.
Run time is used and not waiting time, because a `ksoftirqd` with nothing much to do still waits out a whole turn whenever it is woken.

## Runs

Four relays on AF_XDP, on a busy Zen 5. Four players in ten stall for 220 ms every 2 s. These are F343's shapes, with polling threads at nice 0 on the relays' cores, and a kill.

| Shape | Time in real time | Violations |
|---|---|---|
| A core each, asked for 900 | 2.6, 3.5% | 0, 0 |
| One core, asked for 200 | 15% | 0 |

**The false alarm was not reproduced on one machine.** With bots pinned to the shard's core and 25 to 150 matches, the old build kept real time too.
On 20 machines with wires, through 160 s and six restarts, the mended shards were in real time in 10,817 samples of 10,886, and 0.076% of ticks were late. Earlier runs, on other hosts, had 0.064% when forced and 0.8 to 2.2% under the old rule.

## Late stamps on a busy machine

Five of 16 such trials, three of the old build and two of the new, had one to four violations of the window, though the polling threads outranked the shards on other cores. So a throwaway build paired each datagram's time of sending with its stamp, in 14 more.
Twelve had no stamp over 12 ms late. The other two ran at once on separate cores, and both had a spell 4.9 s in, of 22 and 26 ms. It met 312 datagrams in the one with violations, and ten in the other. So the machine had stalled.
Of the lesser spells, some fell where a polling thread had waited for its core. The lab allows 5 ms between sending and arrival, so on a busy machine it can convict a relay over veth falsely.

## What remains

- A container with its own process ids hides the kernel's threads, so there the stamps alone still decide.
- A receiver in user space, such as a tunnel's, now counts as a sender.
