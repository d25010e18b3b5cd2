# Recordings

**Problem.** A match's log lives in memory on three seats and is cut 96 records behind the confirmed state. A recording needs all of
it, after any seat has died or been replaced, with no cost to a tick or a result, and none at all to a match that is not recorded.

## Who writes, and where

| Option | |
|---|---|
| The authority streams, and the acknowledged position is replicated state | Not built. The log could not be cut until a disk had answered, so a slow disk would grow a seat's memory, and snapshots would have to carry the unsent tail. |
| Each seat writes its own pieces to its own disk | Built: 4fa8160. |
| **Each seat cuts pieces; the authority's relay sends them to two homes; standbys ask first** | Kept. |

For each match-second over the whole mesh, at 150 ten-player matches on five relays, two runs each, on a shared Xeon at load 35 to 41:

| | Not recorded | Own disks | Homes |
|---|---|---|---|
| Control thread, µs | 198, 208 | 226, 239 | 292, 300 |
| Recording's disk thread, µs | 2, 2 | 76, 83 | 80, 86 |
| Shards, µs | 3201, 3392 | 3277, 3677 | 2981, 3346 |
| Trunks, bytes | 9651, 9816 | 9678, 9615 | 13372, 13501 |
| Stored, bytes | | 6558, 6543 | 4389, 4364 |
| Written to disks, bytes | 1165, 1155 | 20633, 20983 | 16470, 16347 |
| Largest relay, MiB | 83, 81 | 94, 88 | 93, 95 |

The shards' figures are noise: the tape, with the log calls that it shares, was about 0.4% of a profile. Own disks win on CPU (3% more against 5%) and on
trunks (nothing against 38%). Homes won on the rest:

- Nobody knows afterwards which relays were seats. Own disks need a replicated list of them, or a question to every relay for every download, which is
  what 4fa8160 does. Homes follow from the id.
- Seats crowd where the players are. The busiest site has five times the mean, so its budget would last a fifth as long. Homes are spread evenly.
- A seat with a full disk has nowhere else to write. A piece has five homes to try.
- Two copies are stored instead of three.

4fa8160 also failed two stories, with "still being written". That was its search not asking twice, not a fault of the idea.

Nothing is handed over at a failover. A committed record is the same on every seat, so a piece is named by its range of records, homes compare ranges,
and a reader skips overlaps. Fixed blocks alone would have been simpler, but no seat holds a whole block if all three are replaced within one, which is 13 s at 20 Hz.

## How a relay knows that a match is recorded

A field in the spec would change snapshots, and one in the result would change what is stored. Four fixed bytes of the match's id change neither, leave 96 bits
to chance, and let any relay say "not recorded" for certain. Only the request to found the match gained a byte, written only when it is set.

## Compression

I expected a half. On 3,434 match-seconds of bots' play, from one home's file:

| | Bytes a second | µs a match-second |
|---|---|---|
| None | 2255 | |
| **Zstandard 1, pieces of up to 256 records** | 2130 | 14 |
| Level 3, 9, 19 | 2127, 2120, 2116 | 18, 47, 177 |
| Level 1, pieces a quarter the size | 2173 | 32 |
| Level 1, each match whole | 2135 | 4 |

The log already writes only the changed prefix of an input, and what remains is aim and hashes. So larger pieces buy nothing, and level 1 stays mostly for
its framing and checksum, and for games with duller inputs. People's play was not measured.

## Storage

One SQLite file, apart from the results and on another thread. A file for each match would write about a third as much, since the write-ahead log and its
indexes turn 4.4 kB into 15, but needs its own index, torn-write recovery and budget accounting. It was not built. Commits are not synced: the second site stands in for that.

A budget alone does not protect results, because anything may fill the disk. On 12 MB file systems, with 1 MB left and then with none, every result of
18 matches was saved, older recordings answered "evicted" and the new ones "incomplete"; recording resumed when space came back.

A corrupt file was at first deleted, since the other site has a copy, and any `SQLITE_ERROR` or `SQLITE_CONSTRAINT` counted as corruption,
since our statements are fixed. But then one statement that failed in a sound file cost every recording on the disk. Neither code can simply be
left out: a rotten header fails as `SQLITE_ERROR`, and an index out of step with its table as `SQLITE_CONSTRAINT`, for good. So the first counts only
when a statement does not compile, and the second only if `integrity_check` agrees. The file is then set aside. Counting it against the budget was
the other option, but a file is normally as large as its budget, so it would have been deleted for the next piece.

## Downloads

A download keeps no state in the control plane: each request carries a cursor and fetches 16 blocks at once, which is as many long messages as a trunk
reassembles. One piece at a time would have cost a round trip for each of a long match's 633. A real 45-minute match, played on b02b53b while its authority was
killed or drained ten times, came to 5.8 MB and replayed in 0.14 s. It downloaded in 0.06 s through one relay, and in 1.5 to 2.0 s through the other four. A lost datagram costs its
whole piece and holds up that stretch for over 250 ms, which probably explains those, and the 0.43 s worst case for a 98 kB file. A window that slid would hide it.

## A relay that leaves for good

Merging a new mesh with an old one, and then removing the old relays one at a time, lost all 24 of the old recordings. The operator's
sign, "catching up", covers only results. The mender begins 2 s after a change, copies nothing while a home is down, and stopped during a drain. Three
removals took a second, so it never ran.

| Option | |
|---|---|
| Tell the operator to wait for `tidewater_recordings_mending` as well | The docs did. It does not help when two relays are drained before the file is edited, since nothing is copied while a home is down |
| Count mending as "catching up" | The same, and it still depends on someone looking |
| Every drain checks every recording | A page of 32 takes a round trip, which would add up to minutes to each restart |
| **A drain checks those in doubt or shared with a relay that is away, and copies what no home that stays has** (built) | None of the 24 is lost, however hasty the removals. A drain in a settled mesh does nothing more |

It makes one copy, not two, since the relay usually returns. The price is a longer drain while another relay is away: up to the recordings that
the two share, at 4 MB/s.

Results had a like hole, by reading. A relay refuses a file that drops every home of the layout in which it was last caught up, but the old relays of a merge were not
in that layout, and waiting for a drained relay counted as caught up. It now checks every layout since, and only having caught up counts.

## What went wrong

- The first version had no repair, since only one site's loss was asked for. But results outlive disks being replaced one at a time, an operator would
  assume the same of recordings, and the second replacement would have begun to lose them. The mender reuses the standbys' way of offering a piece.
- Shrinking was one transaction, and the pages that it moves pass through the write-ahead log: giving back a gigabyte could first have taken one. It now goes 16 MiB at a time.
- Each piece woke the control thread at once. Letting it wait for that thread's next turn was meant to save most of its cost. The two sets of runs are too
  noisy to show that it did (389 µs under a profiler before, 292 after).
- In the simulator, over 4,000 seeds (half with one fault, half with a storm), all 3,833 matches that had a result replayed. An earlier build, whose dice fell
  differently, lost the last piece in one seed of 1,233: the authority crashed between saving the result and logging that it had, and its successor crashed too. The
  surviving seat never learns that the match is over. That is two sites at once, and the answer is "incomplete".
  It came up again within the test's 40 seeds, when the dice moved. That seat did hold the committed end, and was only waiting for the record that closes the log. It now
  cuts its last piece once it is adrift. After that, all 2,896 matches with a result in 3,000 seeds replayed. A survivor that never heard of the commit still cannot.
