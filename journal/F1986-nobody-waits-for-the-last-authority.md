# Nobody waits for the last authority (F1986)

**Problem.** The seeds 814000149 and 814000754 of `--long-faults` stop play for 36 and 21 s. Both do so at 5782fb59 too. Nothing is lost.
In each, no relay but the authority can start a game's process, and 0.2 to 0.3 s into that fault the authority hands the match off. The heir cannot take office.
The former authority could, but it never stands. The other two stand in turn, about five times a second, until the fault ends at epoch 158 or 99.

**A wrong guess.** I took it that the former authority was draining, and so ranked last. It was not: its handicap stayed at 1 while the others' rose to 49.

**The cause.** Before it chooses, a seat that has a quorum of doubts waits a round trip for the others to speak, but never for the last authority, which is most likely dead. 0.7.0 has the same line.
Here that seat's doubt comes about 5 ms after the other two have chosen, in the round that I read, and it then votes for whichever stands.

**Tried, and not kept.** [The patch](tried/F1986-wait-for-an-authority-that-let-go.patch) waits for a last authority that gave up its lease while alive, as voters already count on it.
With it both seeds pass, as do 800 seeds of `--long-faults` from 814000000 and the plain seeds 1 to 2,000.
It was found minutes before 0.8.0 was frozen, has no test of its own, and has met neither the stories nor real relays. It can delay an election by a round trip if an authority dies just after its handoff.
