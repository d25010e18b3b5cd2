# The limits, attacked again

Each remaining loss or wrong answer had a proof, by one reader, that no cure exists. A second reader, who had worked on none of them, tried to refute each from the code and the journal.
The question was asked twice: can the loss be prevented, and if not, can the false *answer* be? Most proofs show two runs with the same inputs. That excludes a rule that gives the best answer in both. It never excludes "I do not know".

All attempts were on paper, but for the two mends and the tests. The tests named `F853...` in `Dates` and `Routes`, and `FinalAnswers.F215RuleOut...`, are those of the mends.

| Outcome | Rows |
|---|---|
| Fell, and mended | F853, F215 |
| Fell, not mended: the cure is below | F263, F311, F343, F612, F1, F118, F1140 |
| Stands, and nothing false is said | F201, F710, K7, F238, F729, F139, F140, F331, F28, F773 |
| Stands, and an answer can be wrong | F762, F360, F653 |

## Fell, and mended

### F853: two calendars and no past

The proof is right that nothing tells which calendar is wrong. But the relay *knows* that they differ, and still gave the later one as `ended_at_s`, up to an hour out. The field could already be null.
**F1480** is worse, and was in no row: with the calendars over an hour apart there is no agreement at all, and each relay showed its own date, however far out.

A date is now *disputed* if its relay knows of no close agreement, and the calendars that could be the median differ by over a minute. The API shows null for it. The dispute outlasts the other side's silence, and ends when most sites agree.

| Option | |
|---|---|
| Give the result no date | It would be an open copy, which with a retention needs all its homes for a read. One of those is out, so it would be `unavailable`. |
| Null for every date that is not agreed | Results of any large outage would lose dates that are almost always right. |
| **A flag beside the date** | Built. Expiry goes by the later calendar as before, which is its safe side. It is a spare bit, so no record grows. |

**Cost.** A mesh of two sites whose calendars have always been over a minute apart shows no dates, until one is set. `mesh check` and an alert already say so.
**Left.** A date can be a minute out. If every calendar in reach is wrong alike, nothing shows it.

### F215: every mark is gone

"Both answers are 410" is true of the status. But the manual defined `recording_incomplete` as "reached no disk, or lost", and so did the message for a recording whose start is kept. Neither is true of one that was evicted.
The other message allowed an eviction "long ago", and the test's is 11 s old. Both messages and the manual now name all three causes. The code cannot be `recording_evicted`, which would be false of a real loss.

## Fell, not mended

### F263: a new seat that takes over before it has every piece

"It cannot fetch the rest from its standbys" describes the code, and proves nothing: a standby that voted for it has the pieces in memory.
**Cure.** An authority whose own `lacks_pieces` is set says so in its heading. A standby that lacks none then sends it sheaves by `Tape::unplaced_between`, through a `SnapshotSender` of its own, and `Announcer` withholds `whole` until the last has come.
That is a second direction for the transfer, in the group's code, and was too much to do well here. What would be left is K7. The answer is true meanwhile, and the case now has a test.

### F311: a game that diverges, and a killed child

The answer is true, but the loss is avoidable, and [its own file](F311-a-diverging-game-loses-its-child.md) says how: states in a file in memory that outlives the child.
So this is a cost that was declined for games outside the promises, and no impossibility.

### F343: a real-time shard holds up the kernel's stamps

The proof shows that a late stamp cannot be corrected. It does not show that the shard must cause one. [The runs](F343-a-shard-starves-its-receiver.md) have the counter-example: never in real time, the longest waits were 5.6 and 7.8 ms, against up to 15.4.
**Cure.** Take real time only where no ordinary thread receives: when `KernelReceivers` can see the kernel's threads and finds them idle, and in no container that hides them. Delete the looks every 5 s.
That turns "innocent until deaf" round, and costs up to 2% of frames their punctuality on such hosts. It needs those runs again on a quiet machine, so it was not built. The verdicts are true by the promise's letter, which counts from the stamp.

### F612: two old marks from one backup

Two such marks are just like two right ones, so neither 200 nor 410 is safe. But `unavailable` is, and so is keeping the copy. Today the marks win, and the last sound copy is emptied.
**Cure.** In `Evidence::proves_expiry` and `Tidying::may_empty`, marks of 0.5 alone do not outweigh a dated copy that is not due, and the result is `unavailable` until it is.
**Why not.** A mesh that followed the manual has the same disks whenever 0.5 had emptied two homes and the third has a late date (`OldMarks.RightOnesOutweighABackup...`). Its 410 would become 503, and contents that it had deleted would be kept:
for a retention, or for ever if that was lifted. So the cure needs a way for the operator to decide, and it harms those who kept to the manual for the sake of those who did not. That is a choice, and the wrong 410 stays.

### F1: every folder empty, and no `founded`

"A new mesh must deny unknown ids" is the weak step. It need not: 503 is true in both runs.
**Cure.** `Custody::accounts_for_the_past` is false in a mesh whose past began with every folder empty, until a relay that has run without `founded` reloads with it. That is the operator saying that this mesh is the first.
**Why not.** Every new mesh would answer 503 for ever to an unknown id until its file was edited, and a backend that follows the manual asks again at 503. That breaks each first start to guard against one mistake. The wrong 404 stays, and ends when the folders are back.

### F118 and F1140: released clients

F118's proof says that a relay could help only by delaying *every* confirmation. It could delay only those of clients that have not shown themselves newer, by a new message. Each such player would then need a confirmed view of its own, a tick behind the others'.
But 0.6 and 0.7 do not send that message either, and would pay what broke three stories. A flag that is missing says nothing false, so it was left.

For F1140 the relay could withhold the state, and so its label. The player would lose a true final state to be spared a stale epoch. It was left. The state and its tick are right in both rows.

## Stands, and nothing false is said

| Row | The attempt | Why it fails |
|---|---|---|
| F201, F710 | Let the players vote. If every one tells the survivors that it has seen nothing beyond their log, nobody can see a fork. | The lost side may have given the backend a 200 for an order, or spectators a state, with no player in reach. Released clients cannot vote. |
| | Save the survivor's log as a result that was cut short. | It can lack acknowledged inputs, and the other side may yet save another. |
| K7 | Send the tail in small datagrams, so that the test's narrow trunks pass it. | It would pass that test. A cut just after the result's datagram loses the tail all the same. |
| F238 | The old assets are not gone: running relays have them in memory. | That is a process's heap, which no other machine can load. Refusing the build was tried, and lost the match outright. |
| F729 | Ask the seats: a key's match is running somewhere. | Its seats may be cut off or dead, and silence shows no absence. |
| F139 | Deny only ids that are younger than the removal. | An id has no date, and the removed relay may have run since. |
| F140 | Ask the other relays which were entry relays. | They have the same `layout`, without the marks. |
| F331 | Answer 403 or 503. | Either still differs from an unknown id's 404, and takes a true 410 from the match's own token. |
| F28 | Drop silent connections first, or leave them in the kernel by `TCP_DEFER_ACCEPT`. | It would pass the test, whose strangers are silent. One that sends the start of a request is a backend on a slow line. |
| F773 | Keep the old secrets' names, to check an older line. | They are in `layout`, which a restore does not bring back. A plain line may always be mistyped. |

## Stands, and an answer can be wrong

| Row | The attempt | Why it fails | What is wrong, and for how long |
|---|---|---|---|
| F762 | Save and deny only with most sites. | The two removed sites *are* most of their old file. Only waiting for every site would do, and then no result is saved while one is down. | They save what the mesh denies, and can deny what it saved, until they reach a present relay. |
| F360 | Say `unavailable` of an undated copy that came without `layout`. | So comes every mesh of 0.5 that moves by its backups. It would wait a whole retention, and then expire unread. | A 200 follows a 410. It is the true result, and expires after one more retention. |
| F653 | Keep every window open 50 ms longer, so that a leap too short to notice costs nothing. | Promise 2 also says that a later input is moved or refused, and a tick with a missing input would be confirmed 50 ms later in every match. | Inputs within the leap of their windows' ends are called late, until the client has followed the clock. |

I had guessed that a leap costs one window. With a leap of 33 ms, a player who is always 140 ms late lost 63 to 65 inputs on three seeds: all of them, for 1.1 s.
Slipping the clock back once the standbys' pulses show the step would shorten that to a round trip. It would not end it, and was not built.

**F1481.** F653's proof ends "the promises assume no leaps", but the manual did not say so. It does now.

## The tests

Most of these tests had only the check that is expected to fail, which passes whatever else is said: a wrong result as much as none. Each now also asserts what *is* said. F762's and F263's remainders had no test, and have one.
The tests of F1, F360, F612, F653 and F762 cannot assert that nothing false is said. They assert where it ends.
