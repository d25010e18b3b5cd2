# F9: a relay that joined a mesh of one site denied saved results

**Found by** the independent test of results and recordings (`added-relay-denies-results`).

**How it showed.** While the second relay filled, 48 to 81 reads of saved results answered `no_such_match`.

**Cause.** A relay counted as caught up without hearing from the relays of one site, on the ground that moved results lie on five. Here they lay on that one.

**Fix.** A relay with no `layout` assumes nothing about the past. It vouches once a relay that knows the past has passed it on, and it has done what that calls for (F1), or
once it has compared with every relay. The excuse for one site now applies only when no change is unfinished.

**What I dropped.** Withdrawing the excuse only in a mesh of one site. A new relay cannot tell that the mesh had one site before the edit.

**Cost.** A new mesh says `no_such_match` only after all its relays have been up once.

**Test.** `OneSite.ARelayThatJoinsDeniesNothingWhileTheFirstIsAway`.
