# F37: a client closed as saved without its last events, and with no gap

**Found by** the independent tests of the clients (`blip-at-the-end-hides-events`, `rolling-restart-cuts-delayed-show`) and of a record of requests
(`end-drops-events`, `game-fault-drops-events`).

**How it showed.** A line that was dark for a second across the end, a game that crashed, or a rolling restart during a spectator's delay each gave
`SAVED` with events missing, and nothing to say so.

**Cause.** The end was only ever a passing message. The authority left 300 ms after the save if it heard nobody just then, and the result that took its
place did not say how many events there had been.

**Fix.**

- The authority stays while a player who has not timed out lacks the final frame, a verdict or an event, for at most 30 s.
- The result holds the number of events (`Settlement`), a `Reckoning` brings it to the client, and the client compares it with its own count.
  The number is logged, since a seat with a wrong state would count differently and save another result. Where it is unknown, the gap has no end.
- An authority that can make no frames sends the events by themselves. For broken games, see [K5](K5-broken-game.md).
- A spectator is told of the gap by a Scene that shows nothing, which released libraries understand too.

**The delayed show** was at first only given its gap. Now a drain waits for it. A spool's `Offer` says that its relay is leaving, and the relay that shows the match answers whether a spool that
stays has all that is still to come. A relay is spared only after its own word has been heard, so two that drain together cannot each count on the other. In a rolling restart the last keeper stays
for up to the delay, and any drain of a seat with delayed spectators takes up to a second longer. Handing the spool to another relay would spare the wait, but that is up to 64 MiB, and the spectators would have to be told where it went.
My first rule compared the spools' last records, and so held the second of three drains too: seats stop at different records after the end. A spool now says that it has the end.
Three of the four stories in `tests/stories/delayed_shows_test.cpp` failed before, and the fourth is there against a drain that never ends. The story of the gap now crashes the relays that it used to drain.

**Left.** A released player who hears nothing until the authority has gone, 5 s or more, still closes without its last verdicts and events. It reads those only from a frame, and a relay that has only the result has no view to make one
of. A frame with an old view under the final tick would be a wrong answer, so none is sent.

**A wrong first plan.** I meant the client to wait a fixed time for the `Reckoning`, so as to get on with older relays. An outage just after a `Closed`
would then have hidden verdicts again. It counts `Closed` messages instead: 32 with no `Reckoning` among them are no accident.

**Costs.** If a player vanishes just before the end, the match's seats, and a drain, stay for up to 5 s more, and for 30 s if it is heard but hears nothing.

**Tests.** `tests/stories/closing_test.cpp`. The checker (`lab/check/closing.cpp`) and the audit now judge every `SAVED` close. The audit used to skip
those that came 1.9 s or more after the last frame, which were just the ones at fault.

`ReleasedClients.GetTheLastEventsOrAGapThoughTheyAreDeafAcrossTheEnd` shows what is left, and is expected to fail. Its client speaks as 0.4.0's does. Deaf for 4 s it gets every event, and deaf for 40 s it lacks 33 with no gap.

**What a relay could still do.** Read against 0.4.0: events, gaps and verdicts reach its game only from the tail of a frame that becomes its newest, and that is shown as a `FRAME` too. A frame that repeats the client's own view would need
that view's head, which the client never sends. That leaves two ways, and neither was built.

- Keep every audience's final view with the result, up to 512 KiB, and have any relay make frames of it. That changes what is stored, repaired and expired.
- Say "saved" only to a client that has shown that it lacks nothing. A `Where` shows nothing, so every relay would have to stop answering it as 0.4.0's protocol page says. The client would then close as `UNREACHABLE` after
  two minutes, with no result. That would be every released player who timed out before the end, since each lacks at least the event of its own time-out.

**Why neither is a fix,** by reading 0.4.0's `Client::cause_to_close` and `Play::take_frame`. Neither was built.

- The second cannot be limited to the clients that need it. A relay answers the `Where` of a fresh link, which does not show the client's release or what it lacks. And 0.4.0 has no close that brings a result without
  claiming to be whole. So a released game that reads its result after a time-out, as its manual allows, would get none.
- The first leaves a race. The client closes 2 s after any relay's `Closed` unless it has decoded a frame, whatever else it hears. A whole view of 16 KiB from a relay that has no stream, pacing or repeats for it
  would often miss that, and `Closed` could be held back for it only at the second way's price. It would help with small views, for a new stored format. Results that 0.4.0 saved would still have no view.

A third way would keep the authority for the two minutes after which a released client gives up. Every match that a player had dropped out of would then hold its seats, and any drain, for that long. The documented pod is killed after 120 s.

The case of a player who hears the authority throughout is [F218](F218-released-player-left-behind.md).

## The end mark

The second way was built after all. The argument against it was that a relay cannot tell a client's release. It can: 0.5.0 takes `Events` outside frames, its protocol page tells every client to, and 0.4.0 cannot decode them.
So a relay sends an empty batch that covers the number after the last event. A client whose `Inputs` acknowledge that number also reads the `Reckoning`. To a game it looks like an event for somebody else, that is, like nothing.

**The rule.** `Closed` says saved only in answer to a `Join`, to an acknowledgement of that mark, or, at the authority, to one of the final frame with every verdict and event. A `Where` gets the `Reckoning` alone.
With the client unchanged, and so taking 0.5.0's path, 2,400 seeds held, but two stories found the close late: a silent uplink sends only every 200 ms.
Today's client acknowledges the mark at once, and the authority answers at once.

A client passes the mark only once it has every event or a gap. So a relay with only the result calls the rest forgotten when the client has chosen it as its primary path, and the authority has not answered it for 500 ms.

| Option | Why not |
|---|---|
| [Final views in the result](limits-attacked.md) | Up to 512 KiB a result and a second source of frames. Matches that end with no right state, and every stored result, have no view, so it would still need this rule. |
| Always call the rest forgotten | A relay with no seat would make a gap of events that the authority was about to bring. |
| A new message, or a flag in the `Hello` | 0.5.0's clients send neither, so they would still need the mark, and nothing would exercise it. |
| Take a `Where` of epoch 0 for a client that never joined | One can join though every `Route` was lost. |

**Costs.** A client hears of the save only once it has been heard after the end, which can take a round trip more. A client of 0.4 that the authority did not see to the end closes as `UNREACHABLE` after two minutes,
and its game must ask the backend for the result. That includes one that had everything, if the authority died before saying so. A client of somebody's own making must go on sending `Inputs`, or `Join`, to get `Closed`.

**Tests.** `ReleasedClients.AreToldOfTheSaveOnlyWithAllOfTheEnd` and `AreNotToldOfTheSaveIfTheyLackOnlyTheFinalState` replace the one that was expected to fail.
The real libraries played one match on three relays, with lines that went dark just before its end:

| Dark for | 0.4.0 | 0.5.0 |
|---|---|---|
| 0 or 2 s | `SAVED`, with all 30 events | The same |
| 8 or 40 s | `UNREACHABLE` | `SAVED` 3 s after the line returned, with 27 events and a `GAP` |

## F380: the client that only asked

The rule assumed that a client's `Inputs` reach every relay sooner or later. They do not. A client tries a relay only once that has sent a `Route` of its epoch, and dead seats otherwise take turns for ever.
Seeds 96000052 and 96001063 with `--joined` lost every seat at the save, and a player was never told: 2 of 2,000. The stories had missed it because the old seats' relays were always still there.

Now a relay that has the result, and that no seat answers, names itself as the authority in epoch 2³¹ - 1, which is the newest even to a client with signed numbers. Relays forward nothing by a `Where` that repeats it. It gives no revision, like a candidate, so a client that still gets frames goes back.
A client that follows `Route`s as 0.5.0's page says then sends its `Inputs` there, and the rule for `Closed` is as it was.

| Option | Why not |
|---|---|
| Answer `Where` with `Closed` again | That is F37. |
| Answer it with the end mark, or change the choice of paths | Neither helps a released client. |
| Echo the epoch of the `Where` | A client's frames can be of a later one, and a client that sends only to seats would not come. |

While the homes still name the old seats, a client that sends only to seats waits about 3 s for the relay to give them up.
`Closing.ComesByAWayBackIfNoSeatIsEverHeardAgain` and `ReleasedClients.AreLedToTheSaveByAWayBackOnlyIfTheyCanReportAGap` both failed before.

## F372: a gap for events that were on their way

The audit (`--seed 370606 --io xdp --throng`) found a client that closed with the final frame, and without that frame's events. Its record shows the order. A diverging game's authority crashed
just after handing over its result. A standby with a wrong state took over, and so did not know the events. It called them gone in its first end mark. The dead authority's final frame came 0.35 s late, and by then the client had passed them.

The first guess was `SavedEnd`, the relay that has only the result. But the record has a takeover, and the client had heard `Closed` 0.3 s after the crash, long before a standby asks the homes.

A client gives an authority's last frames 2 s. Now relays give them the same 2 s: a successor from taking office, and any other relay from hearing of a save whose seats may still be there.

| Option | Why not |
|---|---|
| The client holds the gap back until it closes | It does nothing for 0.5.0's library. Its acknowledgement would also stop a living authority's events. |
| The client ignores the mark until frames have stopped for 2 s | The same library. |

**Cost.** A player whose last events really are lost closes up to 2 s later.
`Closing.NoRelayCallsEventsGoneThatADeadAuthoritysLastFramesStillBring` failed in both cases with a successor. Its third passed before, since that client had not yet chosen the standby's path.

**A match that diverged in its last 12 ticks,** amid a partition, was saved with `diverged` and `checked` both false, though standbys logged the divergence later. That is the documented "neither is known":
a result waits 1 s for standbys that it can reach, and never changes afterwards.
