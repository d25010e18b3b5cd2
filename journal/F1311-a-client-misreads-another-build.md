# F1311: a client joined a match of another build, and misread its views

**Found by** a studio's-eye trial of 0.7.0. A ticket said only `view_bytes` and `tick_rate`, so a build that moved a field and kept the size was misread in silence.

**Design.** A game's table has a `dialect` (ABI 5), which numbers what clients read and write. Every ticket names the match's game, version and dialect. The program says which it understands, and the library closes with `WRONG_BUILD` before it sends anything.

| Question | Chosen | Not chosen |
|---|---|---|
| What does a client name? | A range of dialects, and the game's name | Versions: they hash the module and its options, so every server-only fix would need a new client. A text: it has no order, so the message could not say which side is too old. A hash of the view's layout: C has no way to take one, and meaning changes without layout. |
| Where does it learn the build? | The ticket. A match never changes its build. | A message beside `Standing`: it can be lost, silence would look like a relay of 0.7.0, and the wrong client would already have replaced the right one. |
| Who refuses? | The client | The relay: a client can lie to it just as well, and released ones have no close to report it by. |
| A program that says nothing | Dialect 0 of any game | Any dialect: the clients already shipped are just those that a raised number must stop. None: every program of 0.7.0 would break. |
| Released libraries | A ticket for a dialect above 0 has version 2. They refuse it as they open it, and name both versions. | Leaving them to misread. |
| The C call | `tw_client_understand`, after opening | A field in `tw_client_options`, whose size is compiled into 0.7.0's programs. A failure of `tw_client_open`: a game could not tell "update me" from a damaged ticket, nor read the build. |

The field lies in what was padding at the end of `tw_game`, so it is read only from ABI 5 on. The ABI also makes 0.7.0's relays refuse a module whose dialect they would ignore. So a ticket that names no build truly is of dialect 0.

A ticket comes by four ways: a creation, its repeat under a `creation_id`, an order, and the spectators' route. The repeat may outlive the build's place in the mesh file, so the stored binding has the dialect too, in a part that is absent for 0.

**Cost.** About 36 characters in each ticket, and nothing in a tick.

**Left.** Nothing can notice a changed layout whose dialect was not raised. Two builds with one dialect and different `view_bytes` are not refused, since options may set that size, as Rubble's do.

**Tests.** `Dialects.*`, `Ticket.F1311*`, `SpectatorTickets.F1311*`, and one each for C# and the npm package. They use the new calls, so they cannot run on 0.7.0. On real relays, with Lantern's client:

| Relays and module | 0.7.0's program and library | The same with the new library | New, for dialect 0 | New, for dialect 1 |
|---|---|---|---|---|
| 0.7.0, ABI 4 | plays | plays | plays | refused |
| New, ABI 4 | plays | plays | plays | refused |
| New, dialect 1 | cannot open the ticket | refused | refused | plays |
