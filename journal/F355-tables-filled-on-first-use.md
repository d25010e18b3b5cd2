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

**What that left.** A game that uses its globals as scratch memory keeps changing new words, so there are limits: 16 passages, three states' worth or 1 MiB, and 32 pages. A table that is first filled after those are spent is missed, and so is a
thread-local one in a module that starts threads as it loads. That can give a wrong outcome with no crash: amid 813 killed children, 4 of 60 matches with a full primer saved one, marked as diverged. 0.5.0 missed every table on a relay where no match had yet filled it.

## When the primer cannot be shown to be enough

Each mend so far had watched one more kind of memory. Reading showed more holes of the same kind: a table of bytes changes one word twice, and a table on the heap changes no global at all.
So the child now answers the opposite question. It says that the game *hides more* unless it can show that the primer has everything: no word has changed twice, and nothing unwatched was ever writable. A full primer counts too.

| What to do then | Result |
|---|---|
| Keep the globals in memory that outlives the child | Not built. It misses the heap and threads, a kill tears it amid a step, and a new spawner moves every address. |
| Never trust a new process | Not built. Every recruit is one, so a harmless counter would lose its match after three drains. |
| **Keep the seat's ticks, and step them in a new process** (`PastPlay`) | Built. It needs to know nothing of where the game hides things. Amid 471 killed children, none of 60 short matches with a full primer saved a wrong outcome, where 4 had. |
| **Meanwhile, give way to a standby that has stepped the whole match** | Built. Its acknowledgements say so. With no such standby the authority waits, since another heir has less than it will. |

A seat's copies of a match now share one process and one primer, or each takeover would have had to step the past.

**The first version lost matches (F660).** It kept up to 64 MiB and stepped it all. A game that keeps the rules, but allocates 2 MiB in a step, cannot be told from one that hides a table. With every child killed, 6 of its 8 matches never resumed.
I had tried only matches of 5 s, whose rehearsal fits in the 50 ms that a thread waits.

| Cause | Mend |
|---|---|
| Each try at taking office made a new copy, which began the rehearsal again | Copies share what a process has been asked to step |
| A standby that lost its child amid a batch held up its thread, and then gave up its seat | It goes back to before the batch |
| The pause grew with the match's age: 1 to 2 s after a minute or two | A rehearsal is cut off after 250 ms. With every child killed, players now wait 0.3 to 0.4 s, where it was 0.1 s with no rehearsal. |
| Admission booked the ticks only as they grew | They are 2 MiB at most, booked whole once a build shows the need |

## The limit

A table is missing on a seat if the primer missed it, and also:

- the seat was given its state after the table was filled, by a snapshot or a checkpoint; or
- it lost its process, and the table was filled beyond the first 250 ms of stepping, or before the 2 MiB of ticks last began again; or
- it lost its process, and only a view or a rewound tick had filled the table.

If that seat leads, the outcome can be wrong. With a table filled after 350 ms of steps, a neighbour's crash and then the loss of the authority's children left 8 of 8 outcomes right. Killing all three seats' children made 8 of 8 wrong. Both were marked as diverged.
0.5.0 has the first case too, unless another match has filled the table on that relay.

**It is a choice, and not an impossibility.** What a process hides is any function of all its calls, so only making them all again restores it. That takes time in proportion to the match's age, about 4 s for 45 minutes of Box2D, and rules out
snapshots and checkpoints. Play must resume within a second, also for the games that keep the rules and merely look the same from outside. So the game that breaks them bears the risk. `tidewater-heap-game` removes it, by putting globals and heap in the state.

## The result now says so

`diverged` was no reliable mark. Seats that all lack the same table agree with each other, so a wrong outcome could even be saved as `checked`.

| Option | Result |
|---|---|
| Finish the replay in the background | Not built. Ticks are confirmed meanwhile, so it could only mark the result too. And a seat that was given its state has no past to replay. |
| Say `diverged` | It would blame the sound games that look the same from outside. |
| Mark every match whose past is long enough to be cut | A cheap game steps minutes in 250 ms, and a dear one is cut within seconds. |
| **Say `doubtful` unless each authority's process is shown to have stepped every tick** | Built. |

The authority logs that the game hides data, no later than the record that seals such a tick. A seat that is given a state after that entry knows that its past is missing, though its own process may never see anything hidden.
So does one whose ticks began again, or whose primer was dropped. After a rehearsal the child must say that it stepped every tick: one that was cut short, or left out after repeated deaths, says nothing.
An authority in any of these cases logs the doubt, which outlives it.
A tester's `cut-replay-fault-is-not-doubtful` showed a hole: a child that crashes in its first job never answers at all. That now leaves the doubt too, and `PastPlay.F355...` failed without it.

**Cost.** Two entries at most in a match's log, which 0.6.0 cannot replay. A sound game that looks as if it hid data is `doubtful`, and not `checked`, once a recruit has led it.

**Tests.** `LostGames.F355AreDoubtful...` and `ProcessHost.F355...` each failed without its half. The first replaces a story that expected the rule-breaking game to survive, which no relay can promise within a second.
