# F641: inputs that need no link

**Problem.** A relay that has restarted cannot read its players' old links. [Passing it over](F641-a-successor-without-links.md) and [waiting for its links](F641-the-link-of-a-silent-player.md) left the cases in which it must lead all the same, about one simulated run in 25,000.

**Seed 1799558009 of 0.7.0 is one.** a1 restarts at 2.95 s, and player 0 cannot hear it, so no Welcome ever tells the client. a1 is seated at 4.47 s, and the authority dies 11 ms later while the other standby is paused.
The player's inputs reach a1 at 4.62 s, up the forgotten link. a1 takes over at 4.75 s, and three of them lose their ticks. No wait could have helped.

## The datagram

It names the match, player and connection, and holds an `Inputs` under a key from the player's key and that connection. A seat opens it with no state, and gives it to `Ingress::receive_unproven`.

| Concern | Answer |
|---|---|
| Replay | Only inputs are taken, and each counts once. It is no sign of life and moves no path. A standby's store refused inputs once it had 128, so replays could have filled it. It now drops the oldest. |
| Amplification | It is never answered or passed on. |
| Nonces | No relay adds to the key, so with a counter two clients of one seed would repeat a nonce. The nonce is a keyed hash of the message. The simulator checks that equal nonces mean equal bytes. |
| Budget | 10,000 a second for each thread, apart from the handshakes', which the same players need at that moment. Clients that have a link there draw on a second one, before any hashing. A relay with no seat hashes nothing, and only the newest ticket is tried. |
| Relays of 0.7 | They count it as a bad datagram. Its type is 5, since a low nibble of 4 reads as a trunk of another version. |

## When to send it

The plan was to send it in every alarm, to each seat that had not answered since. That was a wrong guess: nearly all alarms come from a full line, and more datagrams then make more alarms. The table counts the seeds on which three stories fail.

| Rule | A third of every link is lost | Blackout on a thin line | A pair's paused standby |
|---|---|---|---|
| Never | 1 of 16 | 2 of 16 | 1 of 16 |
| In every alarm | 5 of 12 | 12 of 12 | 12 of 12 |
| The same, out of a budget of 12 datagrams and 1/64 of the traffic | 6 of 16 | 9 of 16 | 4 of 16 |
| Only in the first 150 ms of an alarm that follows 10 s of calm | 9 of 16 | 5 of 16 | 1 of 16 |
| **Only to a seat that has not answered since the last Route** | 1 of 16 | 2 of 16 | 1 of 16 |

A restarted relay can lead only after a change of seats, and each Route makes the client ask every seat. So silence since that Route is evidence, and an alarm is none.

That left seed 720005392, whose player hears nothing for seconds, and so no Route. After a second of that, standbys get the unlinked form *in place of* the linked one. Sending both broke the blackout story's bound on bytes, however the second was trimmed.

**Cost.** Nothing in health or in a blip. In a takeover or a handoff, a few datagrams for each player, until the heir has answered. The blackout story wants every frame back within 2 s on a line of twice the need, and misses that on 21 of 60 seeds where it missed on 15.

**Left.** Clients of 0.7 and earlier keep the bug. So does a client that has not heard of the restarted relay's new seat when the authority dies, and has not been deaf for a second: its unlinked inputs begin with the candidate's Route, and older ones may then be late.
That relay must also win the election with fewer links than its rival. A Route that left before the recruit could vote would narrow it further.

**Tests.** `TimelyInputs.F641OutliveATakeover...` refused 24 inputs without the fix. `UnlinkedInputs.F641...` script the two seeds, and `Kept.RecordingsOfOldRuns...` the store. Each failed without its part.

**Found on the way (F1400, open).** A client that has heard nothing for about 400 ms has spent its budget of copies, and writes to each standby only every 150 to 180 ms. An input can then reach a working heir late, and is refused with notice.

## What "in place of" cost (F1500, F1501)

A linked copy does two jobs: the standby keeps it, and passes it on to the authority. The unlinked form did only the first, and on 0.7.0's relays neither. No story noticed, since at 60 Hz a deaf client stops stamping after about a second, just as it changes form.

On real relays, four players of a 20 Hz game heard nothing for 3 s, and the authority was killed halfway. These are their applied inputs, of about 240:

| Relays | 0.7.0's client | Ours | Ours, mended |
|---|---|---|---|
| 0.7.0 (F1500) | 182 to 187 | 114 | 182, 189 |
| Ours (F1501) | 179 to 190 | 174, 156, 156 | 183, 191 |

**F1500.** A ticket that names no build is of 0.7 or earlier, so its client sends only the linked form. So does any client toward a relay that is no seat.

**F1501.** A standby passes an unlinked message on, with a handle that no link has, and the authority takes only its inputs. It does so only if the message has an input of the present connection that its own ledger has not judged, so a recording costs the trunks nothing.
It goes as spare traffic. A warm standby's ledger is seconds old, so it passes on nothing for a player who has only just joined.

| Instead | Why not |
|---|---|
| Send both forms | It breaks the blackout's bound on bytes, as above. |
| Keep the primary path linked | The other standby's copies would still stop there, and a restarted primary could read nothing. |
| Pass it on as if it had come by the player's link | A recording would be a sign of life. |

**Tests.** `UnlinkedInputs.F1500*` failed with 11 datagrams sent, and `F1501*` with 0 of 30 inputs applied, where either form now gets 10 to 15. `ThatHaveHadTheirVerdicts*` failed without its guard.
A first form of `F1501*` passed without the fix: the match moved to a seat that its only player could reach.

The change shifts the blackout story, whose bound of 1.2 times the usual bytes down then fails on one of its seeds, at 1.213. Over 400 seeds the ratio's median, 95th percentile and maximum were 0.999, 1.055 and 1.395 before, and are 1.004, 1.057 and 1.395.
