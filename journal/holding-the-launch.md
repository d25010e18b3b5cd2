# Holding the launch

The last region run ([fleet-one-command.md](fleet-one-command.md)) admitted 7,502 of 9,640 matches, had 721 waits of a second, and 0.58% of its ticks late.

## The question for 20 machines

On each machine with long waits, the longest was about as long as its bots were late. Those run in the idle class, below the checker and the tunnel.
One machine has neither the tunnels nor hosts that take half its cores, and holds only 540 matches.

**With entry relays booked by their links, and bots that are not starved, does a region admit 482 matches a machine and keep its waits under a second? How many threads does a relay need for that?**
It takes `region.toml`'s 20 machines, for the reasons given there, with one delay between all, as a region of the launch will have.

Then frames that linger were found to be most of the late ones here, and shards over half busy lost their real time ([F343](F343-a-shard-starves-its-receiver.md)). This machine's host takes a hundredth of what those do.
**So what does sending such frames early gain and cost on those hosts, which class must the bots now have, and does the region then hold?** The same 20 machines, switching between the variants every few seconds.

Those machines turned out to be slower ones, which admitted half the load. They answered for the bots' class, and left **whether the region holds with the checker in that class too** to a third set.

**Does `crossing.toml` still hold**, with every player on a real network at an MTU of 1,500, now that beacons, probes and real time have changed? Its ten small machines.

That set showed that shards on wires lose their real time for nothing. **Does the region hold with it kept, and with ordinary bots?** 20 machines once more, since that build is to be the launch's.

## The question for 256

**Do 120,000 played matches hold on 48 sites, and are seven regions spared the death of the eighth's largest site?** The mock mesh admits them, but has no players, tunnels or hosts, and those caused every collapse so far.
A machine holds about 480 with their bots, so no fewer than 250 can answer. 256 leave Frankfurt's neighbours the reserve that admission asks for.
