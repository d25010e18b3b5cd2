# F154: a spectator never got past three nearer relays that refused it

**Found by** an outside test of the clients.

**How it showed.** In a private mesh, with three entry relays outside the match's `sites` nearer than the one inside, a spectator got no state for the whole match.

**Causes.** After three refusals every other round greeted only the seats, and such a ticket names none. The empty round counted as unanswered, so the next greeted the refusers again, and the nearest won.
Also, a refusal was forgotten after 10 s, so a longer line of refusers would have been walked for ever.

**Fix.** A search tries each relay once before any again, at the quick pace. It starts over when all have refused or none answers. A round goes to the seats only if there is one to greet, and their silence does not start it over.
For released clients, a relay outside the `sites` leaves that ticket's searches unanswered until its links there have been closed, about 20 s.

**Cost.** A relay that refused for a moment is not asked again until the others have been. A spectator that can reach only relays outside the `sites` hears of the end up to 20 s later.
Released clients are not helped past more relays than they can try in 20 s, or past relays that lack the game.

**Tests.** Both `Refusals` stories, which failed before. The first version of one only struck the seats from the ticket, and the relays offered them again.
