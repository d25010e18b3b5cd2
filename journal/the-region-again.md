# The region again

**The questions,** which one machine cannot answer, since it has no tunnels and carries a fifth of a region's load:

1. [The last region](one-region.md) cost half as much again as its estimate. Were its machines slower, or its relays? Only both builds on the same machines can tell.
2. Where does a real machine's time go at the launch's load, by thread and by function? Wake-ups and tunnels cost differently there.
3. Do the launch's terms hold once the rules that moved matches needlessly are mended?

The smallest cluster that answers is still `region.toml`'s 20 machines of 8 cores. It is borrowed for each build, and given back between them.
