# K21, K22 and K29: the last seeds of 0.4.0

**Found by** the sweep of a million seeds before 0.4.0. I traced them on that release.

| Seeds | What the trace shows | Story |
|---|---|---|
| 10548912 (K21) | The client had asked for fewer confirmed views. Those that came were 6 kB, went to all six players at once, and the relay's line dropped the last player's every time. It got the frames between, so it never counted as wanting, and stayed last | Waits of 3 to 5 s, with a hundred frames and no confirmed tick. Expected to fail |
| 10181058, 10379923, 10932009 (K21) | A run of frames was lost, on a line that loses 4 to 5%, and each repeat came later than the last | 1.26 s for 12 frames at 20 Hz. Expected to fail |
| 10798036 (K21) | The authority was deaf to its players. One client wrote to a standby only after 700 ms, and all of its 64 open inputs were then late | None. With two interfaces, narrow uplinks and standbys up to 95 ms away, the worst of 60 runs was 448 ms |
| 1465 with `--entries`, before the seeds were widened (K22) | The first heir's line had a queue of 570 ms. Only loss is a handicap in an election, so it won, and committed nothing for 3 s | None. Scripted, that alone cost 1.4 s at most |
| The five of K22 | Each follows narrowed or bad links at several relays. I read their faults and elections, and found no one cause | None |
| 10098710, 10258634 (K29) | At 128 Hz with far standbys, after the authority had been cut off from its players, one player had ten frames a second and sent about as many datagrams. My guess is that each side waits for the other's acknowledgement | None. All of 24 runs of that shape recovered |

The other two seeds of K29 were only glanced at.

**Not fixed.** The first row needs the order of serving to go by the last confirmed view that a player acknowledged. The second is a trade against filling a stalled line.

For K22 I had a story that waited 7.8 s, with two standbys draining, and tried three ways to give a congested seat a handicap. None changed the wait, and the trace
showed why: a sound seat had won. The wait came after that, when the seats on sound lines were no longer a majority, which I take to be a draining one that was let go (K3).
I removed that story, and the handicaps were never tried on a true case.

## K22: a client's clock that never settled

**Found by** a sweep of 100,000 seeds at 39488ab, whose only two waits of over 5 s (20049337 and 20089145, both at 128 Hz) had this one cause. Frames came all along, but no input was accepted for 7 and 16 s.

**Cause.** A probe had sat out a pause or a queue, and the client took 1.5 s for its round trip. After 30 heads with no lead it set its clock by the heads, less that round trip, and so stamped far ahead.
The refusals' leads set the clock back. Ticks are not given twice, so it then had none to give, got no leads, and after 30 heads began again.

**Fix.** Heads do not count towards that while the clock has no tick to give. Clients of 0.4 and earlier keep the fault.

**Test.** `Clock.SettlesThoughItsRoundTripWasMeasuredThroughAQueueThatHasGone`. Three stories that narrowed a player's line showed nothing, since the round trip is a median of five probes.

## K21: the shallow buffer

Two things kept a player from confirmed ticks. It was always served last, and the few frames that did bring one leaned on earlier ones that had been dropped.
Now the order of serving turns while anybody loses datagrams, and a dear confirmed view on a lossy path leans only on its own frame or an acknowledged one. Over 20 seeds the longest wait went from 2.6-5.8 s to 0.4-0.6 s.

**What failed.** Turning the order alone left up to 1.4 s. So did giving each player its own phase of confirmations, since the last was still last.

**Cost.** The loss is now shared, so the rule of [K23](K23-needless-and-missing-handoffs.md) sees it, and such a match tries one other relay. `LongWait.WhenTheRelaysBuffer...` required
that the crash was the only change of authority, and now allows one more.

## K22 and K21: heirs behind queues

No seed showed these often enough, so 1,200 scripted runs narrowed one or two heirs' lines, and crashed or drained the authority. Sixteen waited over 5 s. After the first four cures none of 2,700 did, but a
finer grid round the worst found 8 in 384. After the fifth, the worst of the 192 of those that were read again was 3.9 s.

| Cause | Cure | Story (`LongWait.`) |
|---|---|---|
| A seat behind a queue of 2 s had no handicap, and won twice running | Queues on all its trunks count as loss does. An authority also passes over a queued heir | `WhenTheFirstHeirIsBehindALongQueue` |
| A draining seat was let go, though the majority then needed a queued one | Such a seat does not count as staying | `WhenADrainWouldLeave...` |
| Players who were gathering a large first view never counted as starving | They do while the authority's own line is in doubt | `WhenTwoHeirsLinesAreTooNarrow...` |
| Two narrow relays passed a match to and fro | A relay that is avoided comes last among heirs | The same |
| A lasting queue became the pair's distance, and support of 2 s was promised through it (also seed 20032882) | A distance is at most 450 ms | `WhenTheAuthorityFailsJustAfter...`, `WhenTwoHeirsQueuesGrow...` |

**Cost.** Across round trips of over 900 ms no lease holds, where play used to limp on. A drain with no site to spare waits while a seat that its match needs is 250 ms slower than it has been.

**Still open in K21.** A run of lost frames, as above. In seed 25080263 with `--entries` (1,121 ms), a player's first view went down a dead path, and the next waited for the same back-off.
In 20018571 (1,137 ms) the relay that carried a player's frames finished its drain just then. Neither has a story. The five seeds of 0.4.0 under K22 cannot be replayed, so that these cures cover them is not shown.

A later sweep, from before these cures, had three more waits of over 5 s. Seed 22006760 looks like the client's clock. In 22011877 and 22027362, with 9 kB views and about 20 players or more, a player got only the frames that repeat a view at the confirmed tick.
Those carry no verdicts, and the others, which hold two views, did not arrive. That keeps K22 open, with no fix tried: `LongWait.ForVerdictsWhenALineHasRoomForOneViewAndNotTwo` is expected to fail.

## K29: frames that were thinned twice

Over ten of 108,000 fresh seeds failed their recovery, most at 128 Hz with round trips of about 200 ms. A print of each stream showed no limit and no loss: such a player is due every second frame, and the stride counted the match's frames.
The gate had already held a quarter of those back, so 64 a second became 48. The stride now counts ticks, which left 2 failures of that kind in the next 32,400 runs and 7 in a later 32,400, so any gain is not shown. `Streams.TicksThatTheGateHeldBackCountTowardsAStride` fails without it.
What remains of that shape is the check's, which wants 58 frames a second of a player who is due 64 or 43. I left it as strict as it is.

## K21: a run of first frames

Only every third frame stood alone, and those between leaned on one that was lost. Then the window was full, and probes thinned out.

**Fix, in part.** Until a player has acknowledged any, its first 16 whole views go 45 ms apart or so, whatever the window, if a view fits a datagram. `LongWait.WhenASuccessorsFirstFramesAreLost` now keeps the second.

**Cost.** A line that is stalled across a takeover is sent up to 19 kB, and a player with a long round trip a few more whole views.

**Left.** For larger views the same would put hundreds of kilobytes into a stalled line, and the relay cannot tell that from a run of loss. `LongWait.WhenASuccessorsFirstLargeFramesAreLost` is expected to fail.

## The seeds of 9f28892

| Seeds | Cause | Cure | Test |
|---|---|---|---|
| 10798036 of 0.4.0 (K21) | The authority thought its link full, and sent `Hold` to players whom it no longer heard. That silences a client's alarm for 360 ms. The 60 scripted runs had no full link | A client heeds no hold once a frame has come that lacks inputs which were overdue by 120 ms. In 72 runs on nearly full links, the longest wait went from 1,927 ms to 602. Clients of 0.4 and earlier keep the fault | `InVain.PlayersAreNotHeld...` |
| 23017051 (K21) | A match in trouble was handed to a standby that had died and restarted. Its relay answered pulses, so the voters waited out two lengths of support, 1.07 s | A seat that has owed an answer since before its relay restarted is no heir | `InVain.NobodyWaitsForAnHeir...` |
| 23000094 | Two relays of three drained. Each match let one go, but not the same one, so each waited for the other until the matches ended | Leavers go in the order of their relays' numbers | `InVain.TwoRelaysThatDrain...` |
| 23015990 (K29) | A deposed authority answered probes by itself. Once it knew better, those round trips made it the shortest way to its successor | Echoes by a relay that is behind the news are not timed | `Recovery.PlayersDoNotGoBy...` |
| 28000441, 28020042 (K29) | All frames for one relay's players went as one message of up to 64 KiB, which is lost with any datagram. At 2% loss a player got 45 frames of 150 | A bundle takes another body only up to three datagrams. The trunk is still asked for room once in 64 KiB, or the last players would always lose | `Recovery.PlayersBehindOneEntry...` |
| 23023531 (K29) | A clock that stood still made the trunks' least round trips 9 ms too short. With jitter that wavered about the 12 ms of a full link, so neither excuse for a path's own delay applied. A longer route does the same | After 2 s with no slack, a fifth less is sent for 500 ms. A queue that outlasts that is the paths' own, up to 12 ms in all | `LinkLimit.ALongerRouteThatWavers...` |
| 44 with `--entries`, on a later commit (K29) | A player's near entry relay restarted while the match moved, and the client stayed on a far one until its next survey, 30 s on | An entry that is 15 ms nearer is probed once a second | `Recovery.APlayerReturns...` |

**What failed.** Excusing a wavering queue with no trial made real queues longer, and `LinkLimit.FillsANarrowedLink...` failed: a link that is truly full wavers too.

**Not mended.** Two drains still wait for each other if each is needed by a match that has only two seats, as in 23000094, or if they begin about 1.2 s apart ([F202](F202-staggered-drains-wait.md)). Seed 28020042 still had too few frames after the cure, for another player:
4.4% loss on the trunk and 3.1% on its line, with frames that lean on keys which were not acknowledged.

**Four checks were wrong.**

| Seeds | The check | Now |
|---|---|---|
| 28010269, and 44 with `--entries` at 3207573 | It wanted 58 frames a second at 128 Hz, across round trips of 196 and 209 ms | It wants three quarters of what the documented thinning gives, on the shortest way by the layout |
| 28020239 | Its baseline was taken while a budget thinned a young match to 19 frames a second, and 128 then cost "too much" | Under a budget, traffic may grow as the frames do |
| 28000342 | A client that had started 80 ms before the fault was held to the second, for its predecessor had been playing | Only a client that has had a confirmed tick is |
| 23000094 | It gave a drain 20 s while matches ran that the backend had never ended | The backend ends those too |

**A sweep after these cures** had two more complaints. In 32000756 a draining seat left a match whose only other seat was on a relay that had been out of the mesh file for 18 s. That is the documented way to end such a wait, so
the check no longer counts a relay that the leaver's own file lacks. In 32013806 a client refused its open commands by itself before it closed, and the checker took those for verdicts that the match had forgotten. 4ead882 has undone that.

## K29: a test of its own

`LatePlayer.GetsItsFramesBackThoughItsLineBuffersLittleMoreThanAView` is modelled on seed 32000695: 128 Hz, views of 9 kB, and a player who is 149 ms late on 13 Mbit/s. It is expected to fail the simulator's own check of recovery.
That player gets 2 frames a second behind a buffer of 12 kB, and recovers behind one of 128 kB. The fault is not the cause: runs of that shape had as few before it. A punctual player behind 12 kB got about 120.

## The seeds of e410794

**Three looked like wrong answers, and each was the check's.**

| Seed | What happened | The check now |
|---|---|---|
| 41086650 | The backend had ended the match. A starved successor published no frame, and sent the final state by itself, with the verdicts. The checker held a frame from 4 s earlier to those | It knows such verdicts after any ending, not only after a game's fault |
| 41093343 | The inputs came through a relay that had been dropped from the mesh file and put back. The stopped authority had yet to take in either file, and read them under the first. The simulator took it to have the second already | A relay has reloaded only when no other file waits at any of its threads. The seed gives the same trace, with no complaint |
| 41076723 | Every line had a buffer of 444 bytes. The record of a command of 1 kB was dropped again and again, and lost with one authority after another, while their successors' inputs went on. It was applied once, after 10 s (K25) | None. An excuse for it was added and taken out again: the wait is real, so the check was right |

A review also found that the check of recovery let all traffic grow with the frames under a budget. Now only what goes down to players may.

**K21: support that outlasted starvation.** This was the cause of 41002903, 41011660, 41033529 and 41070623, and of 48003900 and 48005599 with `--entries`. The fix for [K26](K26-starved-relays-stall.md) lets starved threads promise up to 1.8 s,
and they went on doing so for up to four seconds after the starvation. A thread now stops once it has run smoothly for 250 ms. Of 20 scripted runs that starve three relays and then crash the authority, these waited over a second:

| The crash comes after | 0.6 s | 1.2 s | 1.5 s | 2 s | 3 s | Takeovers in 24 matches that stay starved, at 1 ms a datagram |
|---|---|---|---|---|---|---|
| Before | 15 | 12 | 12 | 9 | 2 | 0 |
| Smooth for 900 ms | 15 | 11 | 7 | 1 | 0 | 0 |
| Smooth for 400 ms | 14 | 9 | 3 | 0 | 0 | 12 |
| Smooth for 250 ms (built) | 12 | 8 | 0 | 0 | 0 | 14 |

**Cost.** The last column: relays that are starved by their own traffic run smoothly for a while between spells. Their longest wait was the same, 1.06 s. Six other kinds of starvation showed no change.

**Left.** A promise that was made must run out, and even a restart does not void it, since the old process may still run. So a failure within about 1.5 s of the starvation can still take 2 s, and most of these six seeds had theirs that soon.
`LongWait.WhenTheAuthorityFailsSoonAfterEveryRelayWasStarved` has both cases. The later failed before, as did `Forbearance.EndsSoonAfterTheStarvation`, which now allows 260 ms and not 2.1 s.

**The rest.** Three waits of over 5 s were [F213](F213-ticks-given-seconds-ahead.md). For these I tried no fix. Those from 48,000,000 are with `--entries`.

| Seed | What the trace shows |
|---|---|
| 41084405 (K21, 1.2 s) | An alarm a second earlier had spent the client's budget for copies to the standbys, so those went 500 ms apart |
| 48003346 (K21, 1.3 s) | The trunk from the players' entry relay to the authority was cut one way. Frames kept coming, and a client took a second to turn to its other entry |
| 48009440 (K21, 1.5 s) | The authority had been starved until 7 ms before its link went bad. The client sent no input for half a second, and the next were not heard. I did not establish why |
| 48008525 (5.3 s) | One of the player's two entries was busy for 8 s with what it had queued while starved. Nothing of the player's was read at the other for 4.7 s. Its line loses bursts, so this may be lost Hellos, as in 32003130 |
| 41014260 (K29) | A player is sent frames of 12 kB and gets two a second, much as in `LatePlayer` |
| 41014737 (K29) | As many frames are sent as before, but each now changes the whole view |
| 48002794 (K29) | The player goes by a far entry, and gets every second or third frame. The check goes by the near one, which had been draining |

**A sweep after these changes** failed 4 of 15,000 seeds, all for K21, and all four fail at e410794 too. In 53001815 the client left its cut-off entry after 0.8 s, for one that was 190 ms longer. I take the rest of its 2 s to be its clock
following that, which needs ten leads at 20 Hz. The entry does not go round the dead trunk by itself, since each frame that comes straight tells it that the way is open.

## The sweep for 0.5.0

Seeds 70050172, and 71012388 with `--entries`, were convicted of a frame that lacked an acknowledged input. The verdicts had come with a lone final state, which held the input, and a successor's frames followed it.
The checker forgot at each frame which verdicts had come without one, and so held the frame before them to those. It now remembers, and still convicts a verdict that came at any other moment. My first change also let the later frames off, which the review caught. My second held every frame after the player's last one to them, other players' too, and two stories of a player who was cut off failed. The duty begins with the next frame that this player gets.

In 70044563 a client was told from the result that the match was over before its inputs 35 and 36, which no relay had heard. Its replacement joined the lingering authority and was given those numbers again.
No input can be applied by then, so both get the same verdict. The complaint stands, and nothing was changed.

In 70190940 a confirmed state differed from the replay, which looked like a broken history. A late player's last frame was a repeated one, which brings no new verdicts, and the match was lost before any other came.
The checker assumes that an input with no verdict is in no confirmed state of its player. With those inputs put in doubt the seed passes, and the wiretap, which sees every verdict, had no complaint. The check is unchanged, since that would blind it in other runs.

## K29 and F386: a client that never learns to ask for one view

Seed 97101989 with `--entries` is the case of `LatePlayer`. The line buffers one view and not two. After a settled frame the next has two dear views, and is lost, so the baseline stays old and the next is as large.
The client would ask for `FewerConfirmed`, but only once such a frame has *arrived*.

| Each adds to the row above | `LatePlayer`'s seeds that do not recover | That wait over 1 s for a confirmed tick |
|---|---|---|
| As it is | 27 of 32 | 9 of 32 |
| A frame that leans on a settled one confirms only cheaply | 26 of 32 | Not counted |
| The client also asks after a large settled frame | 0 of 16 | 5 of 16 |
| Four dear confirmations that are missed in a row bring a settled frame | 8 of 32 | 4 of 32 |

With all three, `LargeViews.KeepComingThoughEveryChangeIsLargerThanTheLinesBuffer` waits 2.4 s where it may wait one, and a line that cannot buffer even one view waits over a second on 2 seeds of 8, where none did.
[The next attempt](K29-one-view-and-not-two.md) found why.
