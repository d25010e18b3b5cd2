# K2: one saved result was not read back among 1,000 relays (not explained, and not seen again at that size)

**Found by** a [fleet run](control-among-a-thousand.md) whose logs are gone.

**What I tried.** `LargeMesh.DeniesAndLosesNoSavedResult` puts a mock mesh of 48 relays through six edits with scattered reloads, while sites die, relays are cut off and disks are emptied. It fails on a saved result that is
ever denied, or unreadable at the end. It never empties a last copy. Both its seeds pass. The same test with 240 relays and five seeds reported nothing in 22 minutes of CPU, and I stopped it unfinished.

**A lead that I could not show.** A relay need not hear from 5% of a large mesh to be caught up. By reading, that excuses none of a slot's homes, and nobody at all while a change is unfinished. The test is large enough to use that rule.

**A guess.** A result that had reached only two homes would be lost with them, and the run took 51 disks at once. Nothing shows that it was so.

**The guess, tried.** `Upheaval.*` in `tests/control/upheaval_test.cpp` saves a result on two to five of its homes. It then kills one and empties another, in all 40 ways, and reads through every relay. The result is never denied.
It is `unavailable` for longer than 3 s only if those two homes alone had it, and is read again once the dead one is back. That would look as the fleet's reading did, and breaks no promise.
So K2 has no test that is expected to fail: no case is known in which the mesh does wrong.

**Causes that have been fixed since.** The fleet's reader never repeats a 4xx, so one wrong answer was enough. Two bugs of that time together give one: a result could [stay on two homes for 300 s](control-among-a-thousand.md),
and with both out of reach the other three answered `presumed_lost` ([K10](K10-presumed-lost-without-proof.md)). That fits a run which killed a site and emptied 30 disks, but without its logs it is no proof.
`mesh_scale upheaval --relays 96`, on seeds 2 and 3, now loses, denies and delays none of 2,172 results, and has each on four homes or more within 10 s. Two runs with 240 relays were stopped unfinished after seven minutes.

**Repeated with real relays,** on 16 cores of one machine, keeping logs and disks. There were 48 sites, and 1% of datagrams were dropped. A hundred backends created matches, ended them and read their results, while 40 readers asked
any relay for any saved result. After about 25 s one site was killed, and 30 other relays were killed and started on empty disks. Some 35 s later each saved result was read once more.

| Relays | Cores busy | Saved, and read back at the first try | Readings meanwhile | Denied, changed or `unavailable` | On four disks at the end | On more |
|---|---|---|---|---|---|---|
| 240 | 75% | 3,961 of 3,961 | 20,282 | 0 | 262 | 3,699 |
| 384 | 95% | 2,620 of 2,620 | 9,390 | 0 | 110 | 2,510 |

The dead site's disks are counted. One reading of the second run got no HTTP answer, 33 s after the faults; my reader does not tell a time-out of 10 s from a broken connection. The fleet's parts gave up after 8 s,
so one such reading would have looked like K2. That is a lead, and no proof. A first run of 384 saved 3,128 results and logged no wrong answer, but its script hung before its summary, so it is not counted.

The matches had no players and the trunks no delay. 384 relays nearly fill these cores, so 1,000 still need many machines.

## At full size

**The question.** Among 1,000 real relays, with a site killed and 30 disks emptied, is every saved result read back? One machine holds only 384. That run suggests 40 cores and more for the start, so we take 12 machines of 8.
The same machines can say what an idle joined relay costs among 998 when the cores are not full, as they were on one machine.

`lab/many_relays/many_relays.py upheaval` ran once, on virtual EPYCs with an MTU of 1,500, and with 1% of loss and 10 ms of delay each way between machines. All 1,000 relays were listed, on 48 sites.
For 60 s, 96 backends created and ended matches and 48 readers asked any relay. After 20 s a site of 21 was killed, and 30 other relays were started on empty disks.

| | |
|---|---|
| Saved, and read back unchanged at the first try | 6,051 of 6,051 |
| On four living disks at the end, and on five | 607 and 5,444 |
| Readings meanwhile | 23,811: none denied, changed or `unavailable`. Three found their relay in the instant of its restart. |
| A reading's time: median, p99 and worst | 0.07, 1.1 and 3.6 s, with a new TCP connection through that loss |
| Created, and never saved | One, of whose seats one was killed and one emptied |
| Not yet caught up, some 45 s after the faults | 23 of 979 |

So K2 has not recurred among two thirds more results than it was found in. It stays unexplained: the machines were about half busy, where those of the first run were saturated, and the matches had no players.
The two bugs above remain the likeliest cause.

**The rehearsal caught a fault of the script.** A machine that had read its results back killed its relays while another was still reading. That would have looked like K2.

## A saturated repeat

120 relays at 24 sites ran on five saturated cores, with no players. A site was killed and four disks were emptied, and all 252 results were read back. That is one run, and its record was not kept.

## Saturated, with players

`many_relays.py upheaval` now starts a Lantern client for each ticket, and asks again for a minute if a last reading fails. Each run had two players a match, killed a site of four, and kept its disks.
The cores were over 99% busy, partly with other trials and a compiler. No datagrams were dropped on purpose, since this kernel has no `netem`.

| Relays, sites, cores | Disks emptied | Saved, and read back at the first try | Readings meanwhile | Of those, no answer | Slowest reading, s | On four living disks, and on five |
|---|---|---|---|---|---|---|
| 96, 24, 4 | 3 | 362 of 362 | 1,928 | 1 | 1.0 | 81, 281 |
| 96, 24, 2 | 8 | 256 of 256 | 422 | 8 | 1.8 | 49, 207 |
| 96, 24, 2, each taken away for a fifth of the time, up to 0.6 s at once | 12 | 210 of 210 | 284 | 7 | 1.9 | 48, 162 |
| 192, 48, 4 (18 GB) | 12 | 120 of 120 | 78 | 0 | 2.4 | 12, 108 |

None was denied, changed, `unavailable` or timed out. All 16 with no answer asked an emptied relay within 6 s of its kill, and were refused or reset. Three matches of the third run were never saved, and each had lost two seats.

**That shows little.** At the first run's rate, 948 results would all be read three times in four.

## What the first run really recorded

The lab of that run, at 2975cc7, reported "its saved result could not be read back" for anything but a 200. It kept no status.

- It gave up 8 s after its last success, and a call timed out after 4 s. So two time-outs were enough, or 8 s of `unavailable`, or one 4xx.
- 961 parts shared 3,611 results, under four each. So a part's successes did little to extend those 8 s.
- Each part asked only five or six relays, on machines that stalled for up to 3.1 s.
- Nobody looked at a disk, and nobody asked again later.

So the record fits a time-out, or a true `unavailable`, as well as a loss. It never showed a loss or a wrong answer, and nothing can now tell which it was.
