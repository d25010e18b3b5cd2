# Making the benchmark fair

## The problem

Matches per core is CPU time, and the kernel is happy to spend it in somebody else's name. A plain veth runs the receiver's
stack inside the sender's system call, so a server would pay for its players' receiving and get its own for free. That
flatters AF_XDP most, since nearly all of its receiving is there.

## Decisions

- **Each end of the veth receives on a kernel thread**, whose time the scheduler counts exactly. The kernels used do not
  account softirq time except by sampling. For the AF_XDP floor that thread is over 40% of the total, and for ENet 23%.
- **It shares the server's core.** On a core of its own every packet crosses caches: ENet fell from 474 matches a core to 409,
  and the floor from 900 to 777.
- **Every contender's players share sockets**, as the lab's bots do. On loopback the sender pays for delivery, so a socket for
  each player would have given the floor thousands of cold sockets to write to, and made Tidewater's share of it look better.
- **Contenders are compared at the same utilisation.** The first version sized the load from one light run. Over veth,
  Tidewater measured 187 matches a core with 50 on each relay and 243 with 110, while ENet went only from 179 to 189: small
  batches cost a relay more. Each now climbs until its core is 70% busy. Relays on sockets began to refuse matches near 78%.
- **A run that missed its service level never counts**, and stays in the file.

## Tried and left out

| Idea | Result |
|---|---|
| The players' end always polls on a timer, so that no server ever wakes it | 0 to 3% better for relays in four paired runs. Idle links would poll for ever |
| Feeding the server raw frames from an XDP switch, as a card would | Not built. It would spare AF_XDP a copy and charge ENet for building buffers, but it loses packets when its ring is full, and a simpler rig is easier to believe |

## The machine decides the ratio

On a shared Xeon the AF_XDP floor was 2.1 times ENet, so twice ENet left nothing for the game. On a quiet EPYC, whose kernel
path is much slower, it was 3.3 times. Figures from different machines say nothing about each other.
