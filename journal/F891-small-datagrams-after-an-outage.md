# F891 and K29: clients kept to small datagrams after an outage

**Found by** the simulator, in seed 90105373: three datagrams a tick, 8 s after the last fault.

**Cause.** A client whose inputs go unheard for 1.6 s, while frames come, suspects their size. It then sends small datagrams for 10 s, and twice as long each time. Any outage of the way up looks the same.

**Fix.** While that splits its runs, it sends a full datagram as a `Shrink`'s test, at gaps that double. The `Filler` that answers ends the spell. Released relays answer it too.

**Cost.** A few full datagrams in each spell, on a path that really is narrow.

**Test.** `Resuming.F891...`, which failed without the fix.
