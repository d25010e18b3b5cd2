# F310: a saved match's last verdicts waited for a commit that could not come

**How it showed.** 3 of 16 trials broke `window`: "seq 1116 was delivered, and frames came for 2060 ms more without its verdict". The scenario's seed made one match end just as its authority was cut off from the other relays for 2 s.

**What the history said.** Times are from the first sight of the final tick, 1123.

| ms | |
|---|---|
| 0 to 20 | The players get the final frame. The three furthest still have inputs on their way, stamped up to 1130. |
| 13 to 45 | Those reach the authority, which is being cut off. It logs them as "match over", and that never commits. |
| 99 | The last frame: the lease has ended. No successor comes. |
| 102 | The API says that the result is saved. |
| 2,089 | The cut heals, and one frame comes. One client has just closed, 2 s after its last frame. |

So one client at least had been told of the result, and with it comes the `Reckoning`, from which every verdict follows. It waited all the same for frames to say so.
A frame carries a verdict only once that is committed, and a group whose log is closed elects nobody. No verdict was wrong; they were 2 s late.

**Wrong guesses.** Five changes since 0.5.0 were suspected: games in child processes, inputs beyond a gap, verdicts in settled frames, the closing record's commit, and the lab's record of deliveries. None is involved.
The wait is in 0.5.0's client too, and needs the fault within about 80 ms of the end. The checker's words mislead, since one frame came and not 2 s of them, and the lab lists no setback after a match's end. But the wait was real, so the check stays as it is.

| Option | |
|---|---|
| Forgive it in the checker | Players would still wait 2 s with the answer in hand. |
| Elect a successor for a closed log | It undoes what closing is for, to commit what is already known. |
| Send "match over" in frames with no commit | It would help 0.5.0's clients, but only for inputs that arrive within the lease, and not if the authority dies. |
| Give the verdicts at the final frame | It trusts that frame to have had them all, which the account makes needless. |
| **Close once the final view, every event and the account are in hand** | Built. Nothing after the save depends on a commit or a lease. |

That took four changes. Each has a story in `closing_test.cpp` that fails without it.

| Change | Without it |
|---|---|
| The account stands in for the last verdicts | In 17 of 22 timings of a cut or a crash, 0 to 100 ms after the end, a player had not closed after 0.7 s (cut) or 1.5 s (crash). Now none. |
| An authority with no lease sends the final state by itself to whoever has not acknowledged a final frame | It did so only if it had never made one. A player who had lost those frames waited for as long as the authority answered probes. |
| The account's event count ends the wait for events | Only a frame could end it. |
| After the conclusion, an acknowledgement may cover inputs that never came | The closing one was dropped, and the authority stayed until the player timed out. |

On real relays, from the final tick to the close, over 1,000 players a run: p99 259 ms and at most 2,098 ms in the failed run; p99 164 to 175 ms and at most 215 to 317 ms in four runs after, with no violation.
Four runs say little of a fault that showed in one of five; the stories are the evidence.

**Not covered.** 0.5.0's clients still wait the 2 s. If the authority dies between the closing record and its word to the players, they hear from the homes after about a second, when the standbys give it up.

**What it broke.** 600 seeds passed, but about one in 1,000 then failed with "out of turn", in two ways. Neither gave a false verdict.

| Way | Fix |
|---|---|
| The closing acknowledgement was cut down to the inputs that had come, and taken as the next verdict to send. When the rest came late, frames skipped verdicts. | It moves nothing, and only marks the player as owed no verdict. |
| The account refused an input that no relay had heard. The player then joined again, and stamped another under that number in the 10 ms before its first frame. | A finished match's `Standing` gives no tick to stamp. That works for 0.5.0's clients too. A game could still submit without being given a tick, or send a command, so a client with that `Standing` now refuses both as not playing (`AClientThatJoinsAfterTheEnd.*`). |

We did not make the client wait for its first frame before giving ticks, since that would delay every join. Nine seeds that had failed now pass, as do 4,000 from 70,000,000.
