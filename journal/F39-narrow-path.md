# F39: a narrow path muted a player, or kept the result from it

**Found by** the independent test of the clients (`narrow-path-mutes-player`, `narrow-path-misses-result`).

**How it showed.** On a path of 1,000 bytes, a player with 32-byte inputs was never heard again after one outage of 0.7 s. And with an outcome of 1,100 bytes, a client
that had played a whole match closed two minutes later as `UNREACHABLE`.

**Cause.** A client found out that its path was narrow only from frames that failed to arrive. With small frames it never did, so the first large datagram in
either direction, a run of 64 inputs or a `Closed`, was repeated for ever at the same size.

**Fix.** Whoever repeats something large tries it smaller. A client whose inputs go unheard for 1.6 s, while the authority still answers, cuts its runs to 256 bytes, for 10 s and twice as long
each further time. A relay sends the repeats of a large `Closed` or `Reckoning` in datagrams of 1,200, 548 and 256 bytes in turn, which helps released clients too.

My first version cut the runs in any outage. Two existing tests failed: a long outage cost more datagrams, and recovery was slower. Hence the need for a sign of the authority.

I decided against always sending the end in the smallest pieces: the largest outcome would be 19 of them, and would seldom arrive whole on a lossy line.

**Cost.** After a fault on the way up alone, a player with large inputs sends more and smaller datagrams for a while. Released clients can still be muted, since a relay cannot make them send less.

**Tests.** The first two `NarrowPaths` stories, which were expected to fail until now.
