# Players who starve while their match goes on

## The problem

In 32 of 625,000 seeds a player did not play for 5 s, though a majority of seats could have served it. They are rare because few faults last that
long. Making a quarter of all faults last 5.5 to 8 s, with more narrowed links and more large views, gave 4 in 3,000. The trace now says what a
relay's line drops, which showed the commonest cause at once.

| Cause | Cure |
|---|---|
| The authority's line has a shallow buffer, which drops the end of every whole view and hardly a pulse. The match did not move, since only players who had been served in the last second counted | A handoff, below |
| A full authority's holds called a player back to a path that was cut on the way up, and kept it from searching | A hold goes only down a path that was heard in the last second |
| Every relay of the ticket was dead, deaf or mute, and the match had moved to others. In a small mesh the seats and the homes are the same few relays | A ticket names at least eight relays, as it does in a large mesh |

## When to hand off for a starving player

A player can starve itself by acknowledging nothing, so its word alone must not move a match that others are playing. Each row is 6,000 of those
harsher seeds, but the first, which is 3,000.

| The match moves after | If also | Players left for 5 s | Handoffs a seed |
|---|---|---|---|
| Never | | 4 | 0.55 |
| 1.25 s | Any trunk has shown trouble | 0 | 0.78 |
| 2 s | All trunks have | 1 | 0.63 |
| 2 s (taken; 5,000 seeds, with other changes) | Any trunk has, or no player is served | 0 | 0.63 |

The last condition came from a story in which every player starved and no trunk showed anything. Moving then disturbs nobody. An heir whose own link is
full is still refused, so a mesh whose links are all full does not pass its matches round.
