# Refilling a disk at the cost of its bytes

**Problem.** A launch saves 35 million results a day. Refilling an empty disk took 129 s and 16.5 GB for a million of 500 bytes, and
ten million were 12% done after 305 s and 40 GB.

Reading the code gave four sources of random writes, each a page in the log and again in the file: the index of dates, since
repair brings every age at once; commits of 16 results; many slots at a time; and the feed's keeper, which pulled the same endings in
their order of arrival. They were removed together, so there is no figure for each.

| Option | Verdict |
|---|---|
| Copy a peer's file | A peer holds other slots than ours in any large mesh, and it does nothing for an old disk |
| Cluster the table by id | Migration rewrites every row, and inner pages hold seven rows each |
| A log-structured store | It would also make ordinary saves and the keeper's index cheap, for a second engine, a full migration, and backups of our own |
| Keep SQLite and make the writes sequential | Built |

Only the last was built. A table with one date for each 256 rows replaces the index of dates. One pass at a time claims a slot, and
what comes is sorted into batches. A keeper does not pull while it refills, since repair logs the same endings.

All figures are from `lab/mock_mesh/refill`, on a machine with a load average of about 55 on 32 cores.

| Build | Results | A second | Times their size | Late ticks |
|---|---|---|---|---|
| 03b17a6: batches of 2 MiB | 1,000,000 | 82,800 | 3.00 | 0 of 12,075 |
| 4 MiB, and new blocks' dates rounded to the hour | 16,000,000 | 68,200 | 2.97 | 341 of 276,068 |
| The same, over 100 Mbit/s | 250,000 | 12,700 | 3.47 | |
| c853c68: it knows from the survey that it is refilling | 250,000, over 100 Mbit/s | 13,000 | 2.90 | |
| c853c68 | 1,000,000 | 61,200; 75,500; 88,300; 75,500 | 2.95 | 39, 0, 0, 90 of about 13,000 |

The file takes 710 bytes for each result, with its ending and two indexes, and the log doubles that. So 2.84 is the floor. The 16
million came at 70,000 a second for the first million and 65,000 for the last. A day's results would have needed 50 GB for two
copies, and were not tried. Twenty matches with no repair had 20 late ticks of 62,766 on the same machine.

The slow link showed a wrong guess. I had taken "a large batch was just written" to mean refilling, so a throttled repair committed
small batches and let the keeper pull.

## Giving way

The control plane's trunks carry no receipts, so repair times its own requests, less the time that the peer held them. The shared
congestion controller was not used: it takes a queue that it cannot shorten as part of the path, which is right for play and the
opposite of what repair should do. The window halves in a round trip once anything queues for 8 ms. On 100 Mbit/s with a buffer of
100 ms, repair alone used 93 Mbit/s at a median queue of 2.8 ms, and a TCP Reno stream got 92.8 Mbit/s beside it against 93.6 alone.

Loopback hid a fault. On the mock mesh, whose jitter shuffles a burst's datagrams, 400,000 results took 22.5 s. Answers were lost
in bursts, probably because a trunk puts together only 16 messages at a time, and each loss cut the window. With one cut for each
burst they took 4.9 s (`mesh_scale repair --results 400000`). The loopback figures above are from before that change.

The simulator counted only single writes as copies, so 11 of 30,000 seeds convicted a result whose second copy came in a batch.

## A day's results

There was room for two copies only of smaller results, so these have 400 bytes and not 500. The source relay's file was in memory, and the refilled relay's on the disk. The three processes had
three cores, on a machine with a load average of about 50. It ran once.

```
mesh_scale plant DIR --results 35000000 --bytes 400
lab/mock_mesh/refill --results 35000000 --bytes 400 --sources 1 --planted DIR
```

| Results | Time | A second | Written for each | Times their size | Late ticks |
|---|---|---|---|---|---|
| 35,000,000 | 458 s | 76,500 | 1,215 bytes | 3.04 | 25 of 540,732 |

The rate was flat: 73,000 a second in the first 20 s, and 69,000 near the end. The bytes miss the target of 3. The file takes 582 for each of these, so the floor is 2.91, against
2.84 for results of 500 bytes. The late ticks miss the target of none, though their share is under that of the earlier run with no repair.
