# One region on real machines

**The questions,** which one machine cannot answer, since it carries a fifth of a region's load and has one host and no tunnels:

1. What does a machine pay at the launch's load, now that ticks, bots and trunks are cheaper? [The estimate](judging-the-launch.md) is 64% of the cores, give or take four, from overloaded rehearsals. It must be under 60%, and only real tunnels can settle it.
2. Do the launch's terms hold through a slow machine and a site's death, among hosts that stall by themselves?
3. Do they hold when every player's datagram crosses a network at an MTU of 1,500?

The smallest clusters that answer: `region.toml` on 20 machines of 8 cores, since one slow machine must be under 5% of them, and `crossing.toml` on ten of 4.
