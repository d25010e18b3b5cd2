# F1471: the first second of a slow machine

Not fixed. When a machine's link fills, the first wait is 0.9 to 1.8 s on real relays. [The verdict](F632-one-verdict-on-a-slow-machine.md) takes 3 s, and cannot help.

**It is the link.** Stolen time alone kept nobody waiting for 250 ms. A narrow link alone cost 1.5 s.

**Traced in the simulator,** with 45% of the packets behind a queue of 250 ms: the authority decides to go after 0.39 to 0.55 s. Its release then waits in the same queue, and the heir serves 0.3 s later.
No takeover comes sooner, since the pulses that get through keep the lease. So about 0.7 s is gone in the best case.

**Not traced:** the rest of the real wait. By reading, each loss of the release costs a repeat, `Exodus` rations the matches that leave a flooded link, no line is blamed while the thread lags, and a player behind the same machine's entry relay must also change its way.
Where two of three seats turn slow at once the wait is 6 s, probably since every commit and every snapshot then crosses a full link.

**To try.** Let the standbys decide. Their links are free, and each sees how late the records come.
