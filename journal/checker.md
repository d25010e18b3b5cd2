# Checking provisional states from hashes

## The problem

A trial of 25,000 bots for 40 s sees 60 million frames. Skyline Brawl's view is 904 bytes, so keeping head and confirmed
views would take over 100 GB. With a 32-bit hash of each, a diary is some 50 bytes a tick.

Confirmed views are easy to check from hashes: replay and compare. But promise 1 is about *every* published state, and a
provisional one rightly lacks whichever inputs had not arrived. A hash does not say which.

## Options

| Option | Verdict |
|---|---|
| Have the relay say which inputs a frame holds | That trusts the thing under test |
| Check only frames that equal the final state | Says nothing about the frames in which a bug would show |
| Try every prefix of every player's unacknowledged inputs | About 4^10 replays a frame with ten players. Not built |
| Guess from the verdicts, and count what no guess explains | Built |

A verdict's `late_ticks` says in which tick its input arrived, so "all that had arrived when the head was due" is the first
guess. Then come the subsets of inputs that straddle that moment, then each player's prefixes. Only after every lawful guess
has failed does it try leaving out acknowledged inputs, and only an exact match of hashes is a violation.

On one `evening` trial on a loaded machine (533 matches, 6.9 million inputs), it explained 768,059 of 769,379 distinct
provisional views, in 8 s of CPU for the whole check.

## What went wrong

- **Three false violations in that trial.** Eight players' inputs straddled one frame, which was past the limit of five for
  trying subsets. A bot's aim had come back to the value of three ticks before, so "lacks its last three inputs" gave the same
  view as the truth. I had thought it enough to test that the accused input made a difference. Now a guess convicts only if
  no number of that player's later inputs gives the same view. Raising the limit to seven, and trying players singly beyond
  it, also cut the unexplained views from 3,610 to 1,320.
- **"An open input is not in confirmed state"** is false. A moved input can land past the head, and verdicts go out in order,
  so it holds back those of later inputs that were applied far behind it. If the match then dies, nobody learns of them. The
  simulator feeds its diaries to the checker, and showed this in 4 of 30,000 seeds. That is the best test that the
  checker has for false alarms.
- **"Presumed lost" after "saved"** was a violation at first. It is only what the far side of a partition can say.

## Frames whose time is unknown

Across machines a frame may have been queued for any time, so its arrival cannot show that it left after a verdict.

| Option | Verdict |
|---|---|
| The 100 ms of one machine | It convicts queued frames |
| A second more round each change of authority (0aff27d) | It excused stale frames without counting them, and a longer queue still convicted |
| The frame holds an input submitted after the verdict, as in the audit | Built. Alone it is weak here, since a hash shows an input only if it changes the view |
| The frame's head fell due after the verdict, going by when on-time inputs were submitted | Built |

The simulator knows when each frame really left, so I tried the rule there with a temporary patch that hid those times.
In 4,000 seeds, dating by arrival convicted 15 sound frames in 5 seeds. The causal rule convicted none, and counted 15 as
trailing. Its earliest time was never later than the true one; it was 11 ms earlier at the median and 149 ms at p99.
With the lease removed, 2,000 seeds gave the checker no conviction even with the true times, though the wiretap failed 62.
So that says nothing of the rule's power, which rests on the forged histories in `tests/check`.

## A second collision

Seed 64870086, at 1e3da1c, convicted a frame of breaking promise 1, while the simulator's own exact check of that frame passed. With the other half of the 64-bit hash, and
the same dice, the finding went away. Wider hashes would change the history's format and double the bots' diaries of views, for one false alarm in about a million seeds, so they stay.

## Inputs that a successor refused

In runs where the mesh collapsed, the checker convicted sound frames. Its guesses only left inputs out. But a deposed authority also shows
inputs that its successor then refuses or moves, and a press followed by such a release looks exactly like a frame that lacks the press.

A guess now convicts only if it cannot be mended. Mending gives one accused player all that the frame had to hold, and then each prefix
of its later inputs, with those put back that a later epoch refused. Players are mended one after another, so that one innocent player
neither hides a guilty one nor is blamed with it. An input that the frame's own authority refused is never put back.
`tests/check/lost_inputs_test.cpp` has the sound case, and three that differ from it in one detail and are still convicted.

The guesses also had to learn [deferred replay](deferred-replay.md). They try each number of ticks since the last long replay. What a frame
*must* hold did not change, so the new guesses only explain frames that would have gone unchecked, and convict more.

To see that it still catches the real thing, two mistakes were planted in a real relay, and 30 matches of Skyline Brawl with a player 130 ms
late were played for 12 s. Telling a deferred input's verdict before its replay gave 90 violations of "once", each found from a hash. Replaying a
tick too late gave 51 violations; those that I read were of "order". The sound relay gave none.

On `narrow.toml`, with lines of 75 and of 45 Mbit/s, three runs gave no violation of promises 1 to 4 in 2.1 million views and 249,000 inputs
that spanned a failover. Two of the runs gave five violations of promise 5, with waits of 1,000 to 1,046 ms. In the one whose lab kept up,
the report's own gaps agree, so those are the mesh's and not the checker's. The runs that had collapsed were not repeated with the mended checker.
