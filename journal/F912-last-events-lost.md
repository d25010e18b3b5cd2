# F912: events were lost at a match's end, and on paths that drop large datagrams

**Found by** a tester of [the stream of events](event-streams.md), on real relays. Of 144 players who missed the end while the other relays restarted, 66 got a gap. So did 3 of 12 behind a limit of 600 bytes.
Its scripts are lost, so the causes were found in stories.

| Cause | Fix |
|---|---|
| A saved match's authority stepped down 3 s after its standbys had gone, and took the events along. | It stays. Nobody can succeed it, and telling the end needs no lease. |
| A restarted relay knew no seat, and so said at once that the rest was gone, while it passed the player on to the living authority. | It first tries that authority for half a second. A client also disbelieves it while a stream is arriving. |
| Once frames had stopped, the stream had a turn only each 120 ms or more. | It has one at each review, 30 ms apart. |
| What an outage took counted as a full line's loss. | Losses that the first receipt after a second's silence shows are only repeated. |
| Any datagram over 548 bytes was proof that 1,200 pass. So on a path between the two, one large batch was repeated whole for ever. | Only one as large is proof. Twelve lost in a row also lower the size. |

In the busiest game, a player whose line was dark for 3 s across the end now closes 0.8 s after it is back. That took 1.5 s before, and 2.3 s in 0.6.0.

**What failed.** The first attempt failed `Closing.ComesByAWayBack*`: each word from the homes wiped a relay's note of its try, so it never gave up. `Forwarding::forget_seats` keeps that note.

**Cost.** Where no authority is left, a player hears so up to half a second later.

**Left.** The events die with the authority, once the result is saved. The player then gets a `GAP`, as documented.

**Tests.** `EventStreams.F912*`. Both were seen to fail before.
