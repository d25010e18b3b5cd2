# F942: a gateway's pending connections could take every descriptor

**Found by** a tester, once, under a hard limit of 1,024 open files.

**Cause.** Each thread allowed 1,024 pending connections whatever the limit. So the descriptors ran out before any made way, and every newcomer was turned away.

**Fix.** Pending connections get a quarter of the descriptors. With few places, one address's allowance of openings would have flushed them all, so the address with most now makes way first, if it holds over an eighth of them.
At first any lead sufficed. A tester's `flood-evicts-players-of-one-address` showed that players behind one NAT then evict each other in a flood from many addresses: 5 to 7 of 16 got in, where 0.6.0 admits all.

**Cost.** Under 8,192 open files for each thread, fewer can be pending. Making way reads the list of them.

**Test.** `GatewayTest.F942*` failed without the fix.
