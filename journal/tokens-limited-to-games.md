# Tokens that are limited to games

**Problem.** In a studio's trial another title's token ended a match, and no log named it. The API must learn a match's game before it acts. The first two options were dropped on paper.

| Option | Outcome |
|---|---|
| A tag of the game in the match's id | No look-up, and it would cover lost and expired matches. But a recorded match's id would keep 56 random bits, which collide within weeks at the launch's rate, and old ids have no tag. |
| Send the token's games with each request, for the authority to check | One round trip fewer, but a check in each of five paths, and a new call would be open by default. |
| **Look the match up first, in one place** | Built. It covers every path under `/v1/matches/ID`, and any other call is refused unless it is listed. A match's game never changes, so there is no race. |

A look-up, spectator tickets and a saved result need no second question. Orders and downloads do. An unlimited token asks nothing more.

An ending now holds its game's name, behind a flag in the byte that said only "presumed lost", so stored logs and their chains stay as they are.

**Limit.** A home's disk holds only the id of an unfinished or expired match, and 0.5's endings name no game. Hiding those would make a backend miss its own losses, so every token gets their ids and reasons.

Naming the game in a presumed loss was built (F331): the authority tells a home until that has noted the match, and the home writes it beside the id. It is held back, because those few bytes
tip `Links.NoMatchStallsWhenEveryLinkLosesAThirdAtOnce` to a gap of 1.017 s, and that cause (F465) is not mended.

An order is logged before it is sent, so that one whose outcome is unknown is there too. A line has the path and the token's name, and nothing that a backend wrote.

**Tests.** `GameLimits.*`, which walks the table of routes, and `backend.faults_test.LimitedTokens`.
