# Tokens that are limited to games

**Problem.** In a studio's trial another title's token ended a match, and no log named it. The API must learn a match's game before it acts. The first two options were dropped on paper.

| Option | Outcome |
|---|---|
| A tag of the game in the match's id | No look-up, and it would cover lost and expired matches. But a recorded match's id would keep 56 random bits, which collide within weeks at the launch's rate, and old ids have no tag. |
| Send the token's games with each request, for the authority to check | One round trip fewer, but a check in each of five paths, and a new call would be open by default. |
| **Look the match up first, in one place** | Built. It covers every path under `/v1/matches/ID`, and any other call is refused unless it is listed. A match's game never changes, so there is no race. |

A look-up, spectator tickets and a saved result need no second question. Orders and downloads do. An unlimited token asks nothing more.

An ending now holds its game's name, behind a flag in the byte that said only "presumed lost", so stored logs and their chains stay as they are.

**Endings that named no game (F331).** A home's disk held only the id of an unfinished match, and 0.5's endings have no name. At first every token got their ids and reasons, lest a backend miss its own losses.

| Option | Outcome |
|---|---|
| The authority always tells the homes its game | Built first. Every mesh pays for it. The few bytes also tipped one story of throttled links to a gap of 1.017 s, and on a later commit another to a takeover. That weakness (F465) is not mended. |
| Name 0.5's endings from their results as the feed is read | Dropped on paper. In a large mesh a keeper holds few of them, so a page would take hundreds of look-ups, and expired ones have no name anywhere. |
| **Tell the homes if some token is limited, and leave out what has no name** | Built. A home writes the name beside the id, and repair carries it. A page that leaves a nameless ending out says `missed`, which backends already answer by reading their open matches. |

So a new limited token should begin with the cursor `now`. A loss has no name only if it was last announced before any token was limited.

**Limit.** An expired row is only an id. So a token that has another game's id from elsewhere can learn that the match is lost or expired. To answer 404 would deny its own matches too.

An order is logged before it is sent, so that one whose outcome is unknown is there too. A line has the path and the token's name, and nothing that a backend wrote.

**Tests.** `GameLimits.*`, which walks the table of routes, and `backend.faults_test.LimitedTokens`.
