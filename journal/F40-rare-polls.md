# F40: a game that polled late missed the final state

**Found by** the independent test of the clients (`rare-poll-loses-final-state`).

**How it showed.** A game that updated its client but did not poll across the end never got the final `CONFIRMED`. One that polled once a second got verdicts before any frame that
showed them, and a spectator got events before their state.

**Cause.** A queued event only names its view, and was dropped once 32 newer frames had come. The final frame is repeated under new numbers, and queues no new `CONFIRMED`.

**Fix.** Just before the newest unpolled confirmed view would be overwritten, the queue copies it. And where a frame's view is gone, the oldest frame that is left is handed
over in its place, ahead of the verdicts that came in between. A spectator's states are treated likewise. Nothing else was tried.

**Cost.** One more view of memory, in a client whose game has polled that late.

**Tests.** The two `RarePolls` stories, which were expected to fail until now.
