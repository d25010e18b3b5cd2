# F905: on busy cores, a hung game kept its players waiting for seconds

**Found by** `Audit.RealRelays*` on crowded cores, in three runs of three and in the only one of 0.6.0. A player waited 1.5 to 2.1 s for a confirmed tick.

**Cause.** It was first put down to the diverging game that is struck at about that time. But the match was always the 64th, whose game hangs, and each wait ended at about the time of a `game_fault` in a relay's log.
A hang is 50 ms of CPU time, and the suspect's process ran at nice 10 for its neighbours' sake (F279). That is a ninth of an ordinary process's weight. F694 is probably the same bug.

**Fix.** The suspect runs at nice 3, which is half that weight. We put three relays and three busy loops on one core, which other tests also used, and let four games hang in turn.

| | Wait for the last state |
|---|---|
| Nice 10, and 0.6.0 | Over 5 s for the first two. Then 0.3 to 0.4 s, probably since a child that starts slowly is replaced by the spare, at nice 0 |
| Nice 3 | 0.9 to 1.2 s |

**Still open.** The wait grows with the crowd, since time without a core is no proof of a hang. It stays listed as F694.

**Not chosen.** Nice 0 would give up F279's protection. Raising the priority after a while needs a privilege that a relay may lack.

**Cost.** On a core that they share with the suspect, ordinary processes that restore its neighbours get two thirds of the time, not nine tenths. F279's pauses were not measured again.

**Test.** `ProcessHost.ASuspectIsNotStarved` checks the priority, since the wait depends on the machine. It fails at nice 10.
