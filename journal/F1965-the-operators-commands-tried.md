# F1965 to F1969: backup, restore, give-up and a rolling upgrade, tried by somebody else

Everything here ran on real relays on loopback, by the manual, on three shared cores.

## What broke

| Find | How it showed | The mend, and what it gained |
|---|---|---|
| F1965 | In a mesh of eight, `give-up` on a stopped relay named two relays. It was then started with a file that had only itself, took that, and denied 30 of 80 results. | The command writes the record that a start with its file would have written after a deletion, and keeps the format. The same start is now refused. With the file that it read, three relays of six caught up and served all 80. |
| F1966 | `restore` was killed at each rename and sync, by `strace`. After its first rename the old file was set aside without its log, which the next start deleted. The file that was kept had 0 of 50 results. | It shares the wrecks' way of moving a database, which links the log first. At all 13 places, all 50 were in the folder or set aside, and a second restore worked. |
| F1967 | Of 12 backups with one wrong bit, 9 passed SQLite's check. Two of them then denied a result. | The label has a checksum of each file, and 12 of 12 were refused. |
| F1968 | A backup of another mesh's relay with the same id was taken, and its results were served. | **Not mended.** Only the secret tells meshes apart, and a check of it would refuse a backup from before a rotation, just when every disk is lost. |
| F1969 | A relay that had once started on an empty disk kept its own few recordings, and `restore` said only "Restored". | It says so, and how to get the backup's. Merging the two would be better. |

For F1965, writing what a running relay keeps (`given_up_for`) was dropped on paper. It claims to know the past, which a damaged record does not, and it would have been a new state to start from.
Deleting a stopped relay's `layout` by hand still consents to any file.

A restore that is cut short can leave no `results.db`. The only relay of a mesh then denies its results, as on any empty disk, until the restore is run again.

## What held

- **A full disk.** With no room, or half of what it needed, `restore` failed and changed nothing. `backup` failed and left nothing.
- **A running relay** refused a restore.
- **Under load,** 30 backups of three relays were made while 608 matches were saved. Every disk was then deleted. The last backups gave back all 512 results and recordings from before they began.
- **The rolling upgrade,** twice, with the [next release](tried/a-next-release.patch), four listed relays, two joined ones, and clients of 0.7.0 and of today. It went in, out and in, and the line was raised.
  That was refused with an old listed relay, an old joined one, and one that had been down for 2 s. Afterwards a lower line and the old program were refused, and `give-up` overruled neither. The old program on a restored backup was fenced, and caught up once it was upgraded.
  The two runs had 139 matches, 38,000 inputs with none refused, and 44,000 questions meanwhile with no wrong answer.
- **`match explain`** gave a pause of one client for 800 ms as 815 ms of its own, named a crash, and called the client of 0.7.0 `unknown`.

A relay that was killed a moment before the reload still counts as up, so the line rose. It had the new release, and the fence covers one that comes back with the old.
On these busy cores a tenth of some players' inputs came late in their first four seconds, which gave `own_path`. That was not traced.

**A wrong guess.** Ten recordings seemed to have changed in the first run. The script compared bytes, and the manual says that sections may differ. The second run compared their replays, which were the same.

## Changed checks

The story of lines that queue by turns had 0 to 3 moves on 24 seeds, and none on 12 of them. With the memory of a line's past switched off, it had 10 to 13 on 12 seeds. So its bound of 4 tells the two apart on one seed.
