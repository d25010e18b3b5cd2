# F355: a new process lacks a table that the game fills on first use

**Found** in a full mesh of a Box2D game whose busiest relay was killed: 17 of 114 matches ended as `game_fault` and 4 as `nondeterministic`, where 0.5.0 lost none. Most broke just after the takeover.

**Cause.** Box2D fills a global table of functions when it first creates a contact, and calls through it when it destroys one. In 0.5.0 some earlier match had filled it for the whole relay.
Now such a game has a fresh process for each copy of a match. One that is given a state with contacts, and destroys one before it creates one, calls a null pointer. The game breaks the rule against globals, but it used to work.

| Option | Result |
|---|---|
| Run `init` and one empty tick first | Built. 10 of 111 still broke: I had guessed that bodies touch from the start, and they do not. |
| Keep one process for all a match's copies on a relay | A recruit, or a standby that only fetches checkpoints, has still stepped nothing. |
| Rehearse in the spawner, and fork from that | Free for each match, but it has no setup, and the game's calls would run unconfined. |
| Fork from a child that has played, or use it again | One match's writes would reach another. |
| Have the bots play the match's setup first | Built, and later replaced. None of about 100 broke, in one run. |

Outside a relay, 50 fresh processes each took up a match at tick 200:

| Ticks of bots first | 0 | 1 | 9 | 19 | 29 | 59 |
|---|---|---|---|---|---|---|
| Crashed | 31 | 30 | 12 | 1 | 0 | 0 |

The bots play for a second of the game's time, or 5 ms of the processor's, and stop short of the match's own tick. Only a process that a match has to itself does so, and not for a game that marks its writes, whose `init` may fill 4 MiB.

**The warm-up's own faults (F370).** At first they were the match's. A game that passed `game check`, but whose `bot` read a file, which a child may not, lost three of four
matches to `game_fault` when a relay was killed, and all four were saved as diverged. Now the child says that it is warming up, and if it dies there the job is run
again without. That is remembered for the match alone, so that one unlucky setup does not cost a version's other matches their warm-up.

## A match carries its own history

The warm-up was only a likelihood. It missed a table that later play fills, one that `init` fills and the first tick reads, any game that marks its writes, and spectators' copies, which have no setup. It is deleted.

| Option | Why not |
|---|---|
| Replay the whole match before convicting it | A log of 45 minutes is about 24 MB and 4 s of Box2D's steps. An unfilled table can also give a wrong state with no crash. |
| Send the globals with the state | They hold addresses, which differ between relays. |
| Lend a new process the history of the build's other matches, as 0.5.0 in effect did | One match's stray write would reach another, and a fresh relay has none to lend. |
| **Keep only the passages in which a global first changed** | Built. |

The globals are read-only at first, so a fault shows which pages a game writes. After each job the child compares those pages with how it last saw them, and counts the words that have changed for the first time.
Words and not pages, because a counter that every step raises often shares a page with the table. For such a job the relay keeps the checkpoint and the ticks since, or the call of `init`. That *primer*
goes with the state into snapshots, spectators' keys and, if the standby lacks it, checkpoints. A new process plays it first. A game that keeps the rules has none, and pays three bytes in a snapshot.
If a process dies in a primer, the primer is dropped and nobody is blamed.

**Three holes (F501, F502, F504)** showed in trials of 20 matches, of which a quarter crashed and so had their neighbours restored. 0.5.0 restores nobody after a crash.

| The game | Before | Mend | After |
|---|---|---|---|
| `view` fills the table before any step would | 21 of 31 sound matches diverged, and 2 saved a wrong outcome | A passage repeats its job's views, and its asking whether the match is over | 0 of 47 |
| 256 bytes of global scratch spend the 16 passages before the table is filled | 29 of 48 diverged | A match whose primer is full has its own process | 0 of 46 |
| The table is thread-local | 25 of 48 saved a wrong outcome | Thread-local words count too, and games with a heap clear theirs after each call | 0 of 47 |

**Left.** A game that uses its globals as scratch memory keeps changing new words, so there are limits: 16 passages, three states' worth or 1 MiB, and 32 pages. A table that is first filled after those are spent is missed, and so is a
thread-local one in a module that starts threads as it loads. That can give a wrong outcome with no crash: amid 813 killed children, 4 of 60 matches with a full primer saved one, marked as diverged. 0.5.0 missed every table on a relay where no match had yet filled it.
