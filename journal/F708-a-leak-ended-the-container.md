# F708: one leaking match killed its three relays

**Found by** a tester's `outside/leak-kills-every-pod`, which imitates a kernel with `memory.oom.group`, as Kubernetes sets it.

**Cause.** A child may grow by 1 GiB, whatever its container has left. It offers itself to the kernel as the first to die, but with that flag the kernel ends every process. A leak is the same on all three seats.

| Option | Judgement |
|---|---|
| Give each child a limit from what is left | Several leaks add up, and a sound game's allocation would then fail, and be called its fault |
| A control group for each child | A container may seldom make any |
| Have the control thread look | It counts memory every 5 s, by a walk over all children |
| **A thread that ends the child that has grown most** | It does what the kernel does without the flag. The match is restored, and nobody is blamed |

Only a child whose game keeps memory between calls can leak, so only those are watched. With none, the thread sleeps. It reads the nearest limit as often as 8 GB a second could fill what is left, from 5 ms to a second.
It ends the child that has grown by more than is left, less a little for the relay. A child that has grown by under 8 MiB is spared, or another program's greed would have every game restarted in vain.
It kills through the child's lifeline, since a process id may have been given again.

The first version waited until under a fifth of the limit was left. The script then lost no match, but still one relay. A restored match steps its past again at full speed, and so probably used that fifth between two readings.

A tester then filled the container with twelve even leaks, each of which alone would have fitted. Adding up all growth would end sound games that have settled at what is booked for them.
So the last second's growth is added up, and must fit too.

**What is left.** Leaks of under 8 MiB in each of very many children can still fill a container, and so can one call that takes the whole rest at once.

**Cost.** One thread. While such games run, it reads a few small files each second, and one for each child.

**Tests.** `Neighbourhood.F708...`. The first failed with the children left unwatched, and the second under the rule for one child.
