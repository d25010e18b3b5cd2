# Checking 0.3 from outside

## The window across a takeover

The audit judged an input's window only when one epoch had both seen it submitted and told its verdict, so it never looked at a
takeover. Looking there needs two facts that a player is not told: when the input reached the successor, and what the inherited log
had closed.

| How to learn the arrival | Why not, or why |
|---|---|
| Guess from a datagram's size, as before | It does not say which inputs it carries. A client skips those that the old authority heard, and now also batches them. |
| Ask the client library | The audit would then trust the code that it checks. |
| Decrypt the player's own datagrams by `docs/protocol.md` | Built. It takes 130 lines, and tests that page too. |

The inherited log is bounded by time. It was written before the successor's first frame, and before the predecessor was killed,
stopped or cut off. A tick whose window ended later cannot have been closed, unless the player itself sent a later stamp.

The proof that the check works is release 0.2.1, which has the fault. With seed 71009, its relays and its client library, the check
was applied 4,457 times and convicted 21 matches, while every other check held. One input reached its successor 44 ms after it
was due, and was refused, though the log had ended 14 ms after that tick.

## Checks that had to change

| Check | Why | Still as strict because |
|---|---|---|
| `heirless-match-ends` | Seed 63002: it wanted a result for a match that had lost its majority 45 s earlier. | It passes over a match only if an earlier episode could lose it and it never played again. A test holds both edges. |
| The order of frames among players | Frame numbers are now each player's own. | Frames are ordered by epoch, head and count of marks. Two with the same three must be the same state. |
| `events-once-in-order` | A replacement is no longer sent its predecessor's private events. | Such an event is now a finding. |
| `verdict-has-grounds` | Nobody is told a replaced player's last verdicts. | The history shows which of those inputs were accepted. |

My own mistake: the cost of a step was first a module option. That changed the game's version, so no recording replayed. It is now
part of a match's setup.
