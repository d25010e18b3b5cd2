# How an authority holds two versions of a match

**Problem.** The authority decides inputs and simulates before its records commit. When it is deposed, its last records
may be thrown away, and it must become a standby whose state matches the committed log. It also needs a committed state
to send to new seats. So it needs both the match as decided and the match as committed.

**Options.**

1. *Only the decided version; a deposed authority asks for a snapshot.* Least work in a tick. Rejected on a case found
   while writing it down: A is deposed with the longest log, and only A and B can talk. B cannot win, since its log is
   shorter, and A has no state. It also makes every handoff cost a snapshot.
2. *Apply every record a second time at commit,* as a standby does, taking the game's state from the rollback ring.
   Ten entries are parsed and applied twice on every tick, and game events need their own route into the second copy.
3. *Copy the ledger aside now and then* (chosen). Every 64 records the referee's ledger and sealed state are assigned to
   a spare `Replica`; when that record commits, the spare is swapped in. A deposed authority drops its `Authority`
   object and is at once a standby that is some 64 records behind.

Options 1 and 2 were reasoned about and not built. The third needed no logic of its own (it is one copy assignment), and
it made the role boundary a lifetime: nothing speculative survives the epoch that made it.

**The same idea for results.** A result first came from `result()` on whichever seat finished the match, with round trips
from its own measurements. Then a successor that repeats the write could produce different bytes, and homes could keep
different results. Now the outcome and the measurements are log entries, and the result is a function of the log.

**Seats with the wrong state.** The design wants a seat whose hash differs to hand its log to a candidate without
leading. A separate log-transfer message would be rarely run and easily wrong. Instead an unfit seat may win an election
like any other (it ranks last among equal logs), writes an empty record, which makes ordinary replication carry its log
to the others, and hands off. It must not write a handoff record: it never logged the takeover's jump of W + 1 ticks, so
its heir has to.
