# Tried again: explanations, creation ids and alerts

Three changes were tried on the real programs by somebody who had not written them. Creation ids and alerts held. Explanations gave five wrong or misleading answers, which are mended, and three remain.

## One id, one match (8b116255)

Five real relays served 30 threads that raced on five new ids a second, and repeated those of the last 12 s, at random relays. About once a second one relay was killed, paused for up to 2 s, or given a bad disk, and now and then all were killed.
A preloaded library made the disk thread's syncs take up to 0.6 or 1.5 s, failed half of its syncs, an eighth of its writes or a quarter of its reads, or answered every write with `ENOSPC`. Five of the runs also emptied disks, 30 in all.
At the end every relay was restarted, and every id was asked for again.

| Try | Runs | Answers with a match | Ids with two matches |
|---|---|---|---|
| Real relays, 3,606 ids | 12, of 70 or 80 s | 53,865 | 0 |
| `mesh_scale churn --keys --seed 5001 --seeds 140` | 140 | 31,384 repeats | 0 |

No relay exited by itself. The kills were of processes, so no unsynced write was dropped, and the full disk was only an error code.

The three jobs are submitted one by one, so the disk thread may split them over batches. That is safe, since they keep their order and a grant still needs the row to be read back.

## Explanations (41182e39)

The lab's trials ran 22 s each. One-way loss came from a small program on each release's client library that dropped its own datagrams for 30 s.

| What really happened | What it said | |
|---|---|---|
| 5% loss both ways | 4.9% up and 4.6% down, `own_path` | Right |
| 5% loss up only; down only; 1% down | 5.7% and 0.0%; 0.0% and 4.6%; 0.8% down | Right |
| Stalls of 400 ms; inputs 100 ms late | `own_path`, with a longest wait of 417 ms; every input late | Right |
| 150 ms of jitter each way, under the fair window | `own_path`, and no wait counted against the mesh | Right, but see F1817 |
| The authority was paused, and later killed | Both failovers, with pauses of 59 and 67 ms. Wired players were `fine` | Right |
| Both standbys were paused for 600 ms | `mesh`, 567 ms without frames | Right |
| An overloaded relay | `mesh`, 85% of ticks thinned | Right |
| One entry relay was paused, killed or degraded | `fine`, as its players had another | Right |
| Both of a player's entry relays were paused for 1 s | "1083 ms for its own path", and no more | F1810, mended |
| 10% loss behind an entry relay of 0.7.0 | "0.0% up" | F1811, mended |
| The authority's line was cut to 1 Mbit/s for 8 s | `both` for 11 of 20 sound players | F1812, mended in part |
| A player quit | "Its path had no room for 265 frames" | F1813, mended |
| Ten players on loopback, two of them with over 2% loss | All "never measured", and "most players lost datagrams, so the relay's line is the likely cause" | F1814, mended |

- **F1810.** The verdict stays `own_path`, but a sentence now says that the fault may be the entry relay's or its trunk's. Telling them apart needs a measurement at the entry relay.
- **F1811.** An old result does not say who was relayed, so its 0 now reads "unknown".
- **F1812.** A relay that drops datagrams at random leaves single players waiting by chance. Where the mesh failed most players, a player's own waits now count only if they are at least half of its waiting. The same results now give `both` for 3 of 20.
- **F1814.** A round trip was rounded down, and 0 also means "none". The share of lossy players was then taken of nobody. A measured round trip is now at least 1 ms, and the share is of those who joined. The three-site trials had hidden it, since their round trips were 3 ms or more.

Names with escapes, newlines, markup and format marks stayed text in the API and on the command line. Each of seven tokens, and none, got what a look-up gives it, for a running and a saved match. The console was read, and not opened.

### Still wrong

| Find | What |
|---|---|
| F1815 | The three players left of F1812 were in a match that left the narrow line, so little was thinned or lost. The figure `own_waited_ms` and its metric still hold all such waits. |
| F1816 | Clients of 0.7.0 that lost 1.0%, 2.8% and 10.3% read 0.0%, 0.6% and 6.3% down, and the second was `fine`. The manual admits this, but the sentence does not, since the relay cannot tell an old client from one with no loss. The console's table also still shows an old result's 0 as uplink loss. |
| F1817 | With 150 ms of jitter each way, the mean round trip is 162 ms, and it read 79 and 82. The likely cause is that only the newest frame of an acknowledgement is timed. |

### With 0.7.0

A mixed mesh cannot be tried. The trunk's version is now 7, and the relays refuse each other and say so. The manual still named 0.6.0 there, which is mended.
Today's relays opened the three results of 0.7.0 that were tried. Relays of 0.7.0 refused two of today's, of matches with failovers, as "a newer format".

Today's clients played on 0.7.0's relays with no violation and no warning. Each `Losses` counts there as a bad datagram, 22 in the trial. The dashboard draws that counter, no alert reads it, and the relay does nothing more.

## Alerts (2b5142b8)

The four tests with a real Prometheus pass, and the manual names every alert. No new fault was tried.

## Changed checks

| Check | As strict? |
|---|---|
| `Blame.LossTowardAPlayer...`, from 75-150 to 125-175 | Yes. The truth is 150, and the band is a third narrower. But it was the only test of what an old client's reports add up to, and now none is. |
| 71dee326 | It excuses more, and rightly. The earlier time is read before the send, so it is a true lower bound. Without a `Delivering` entry the slack is 5 ms as before. Only refusals as too far ahead are touched, and they count as `unchecked`. |
| a594f435 | Stricter in all five. No assertion was removed. |
