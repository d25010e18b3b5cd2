# F717: a client that was not polled lost confirmed events

**Found by** a tester, with `connectors/hidden-tab-loses-events`. A tab that was hidden for a minute stayed present, came back to a `GAP`, and could lack the final state.

**Cause.** The queue took nothing more at 4,096 entries, and counted frames and confirmed states whose views were long gone. Those fill it in 35 s. The match forgets an event 10 s later.

**Fix.** The queue is compacted as it grows: it drops what has been polled, and the states that `poll` would skip. The first state stays as a place holder, so that verdicts and events still follow a state that reflects them.
That alone would leave a game of 240 events a second with gaps after 27 s, so the bound is now 32 MiB. At the bound the final state is still taken. Spectators share the queue.

**Not chosen.** No bound: the busiest game would take 2 GB an hour of a hidden tab.

**The same mistake elsewhere.** A frame that called events forgotten also made a gap of batches that the client held beyond a hole. Those are now given first.

**Cost.** Memory, up to that bound and a few times more while the buffers grow. It is freed once all is polled.

**Tests.** `AHiddenTab.*`, `EventQueue.IsFullOnlyOfWhatPollWouldGive` and `MatchEvents.AGapCoversNoEventThatHasCome`. The first of them was expected to fail before.
`Events.AGameThatStopsPolling*` required that frames stop within 20 s, which was the bug. It now requires that they go on, and the queue's own test holds the bound.
