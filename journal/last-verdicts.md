# The verdicts that come after a match is saved

**Problem.** One run of `failover.toml` at 2965241 broke promise 2 twice: an input "was delivered, and frames came for 2079 ms more without
its verdict". Two reruns were clean, and the history was gone.

**How it was found.** The figure gave the place away. The lab dismisses its bots 2 s after their match is saved, and a player stuck in
mid-match would have had dozens of such inputs, not two. So these were a match's last. A story that ended 300 matches of six players on
poor lines lost nothing. With the authority paused for 20 to 70 ms near the save, 49 of the 1,800 players were left with open inputs.

The guesses that it began with were wrong. The client repeats every unheard input sooner or later, whatever its age, and the checker was right.

## Two causes

An authority closes its log when the result is saved, and lingers for slow players. Their last inputs are all refused, but a refusal is a
verdict, and needs a commit like any other.

| Cause | Cure | Players left, of 1,800 |
|---|---|---|
| A seat with a closed log dismisses whoever doubts, so that no straggler waits five minutes. After a stall the standbys' doubts crossed the closing record, and they dismissed each other. Their pledges outlived them, so frames went on with nothing committed | A seat that has heard its authority lately ignores that dismissal. If the authority is really gone it doubts again, and is dismissed again | 49 to 8 |
| A closed group elects nobody, so an authority that dies or is deposed after the save answers no more | A final frame carries the verdict of every input that the match took. A client that has one refuses the rest itself when it closes | Not counted; it has a story |

So that the two never disagree, a referee whose match is concluded says "match over" where it used to say "too late".

| Option that lost | Why |
|---|---|
| Close the log only when the lingering is over | Any failure would then be an ordinary takeover. But the tape, the drain and the standbys' bookings would all wait up to 3 s for one slow player |
| The client refuses its open inputs at the first final frame | It would need no commit at all. But a client that restarted just then would be given the same numbers again |

**What is left.** A client that is told of the result but never gets a final frame cannot know which of its open inputs were applied, and gets
only the close. Clients built on 0.3.0 or before have the first cure alone.

That the trial's two violations had the first cause is an inference: the symptom is the same, to the frames that go on. I could not bring it back
with real processes, in 1,711 endings with a pause of 50 ms every second. Regular pauses lengthen support, which probably kept the standbys from doubting.
One violation of promise 2 in an overloaded `world.toml` is unexplained too. A run with 200 matches on eight cores had none after the cures.
