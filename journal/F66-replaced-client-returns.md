# F66: a replaced client took its place back

**Found by** the independent test of the core.

**How it showed.** A client's join was logged, but the answer was lost. The player went on with a second client, and when the first line came back, the second closed as `REPLACED`.

**Cause.** A joining client asks to replace whichever generation it hears of, and the match did not remember that this connection had been in it already.

**Fix.** The ledger remembers each player's last 16 replaced connections, and the authority answers their `Join` with a `Standing` that says that they have left. The client
then closes as `REPLACED`. A fix in the client alone cannot work: it cannot tell its own lost join from an earlier client's.

**Cost.** Nine bytes of state for each connection remembered. A released client does not understand the answer, and gives up as `UNREACHABLE`, but it no longer ousts anyone.

**Test.** `Rejoining.AClientThatLostTheAnswerToItsJoinDoesNotOustItsSuccessor`, which was expected to fail until now.
