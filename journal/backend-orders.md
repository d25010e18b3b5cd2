# The backend's orders

**Problem.** A kick, a replacement, a new ticket and a command must each happen once, whichever relay takes the request
and whatever fails while it is under way. Released clients, game modules and relays must go on working.

## Once

An order is a log entry with a 96-bit hash of the backend's `order_id`, and the ledger remembers every one. A window of
recent ids was the first idea, and it is wrong in the one case that matters: a kick, retried after the window has moved
on and the player was let back, kicks again. So the match has a limit of orders instead, with the last 1,024 kept for
kicks and tickets. A receipt is about 20 bytes, and a match without orders carries nothing.

`order_id` is required. With a default drawn by the relay, the plain way to call it would be the unsafe one.

Even a refusal or a repeat's answer waits for a later record to commit. A deposed authority has the order in its draft
and would say "applied"; or has an uncommitted end, and would say "match over" while its successor applies the order.

The relay that takes the request says 503 only if it sent the order to no seat, and otherwise 504. A relay that is
stopping used to answer every open request with 503, which would have been a lie here.

After the result is saved the log is gone, and a backend that got 504 just before the end could never learn more. All
receipts would not fit a message, so the result has the last 64 and their count.

## Revoking a ticket

A Hello has no room to say which ticket it is from, and any relay must be able to check it with no state.

| Option | Why not |
|---|---|
| A new Hello with the ticket's number | Released clients could not use a reissued ticket |
| The number in the player byte's three spare bits | A released client takes that byte for its index, and refuses the ticket |
| Relays ask the authority | A round trip in every handshake, and none is possible during an election |
| The number goes into the key, and the relay tries each (built) | Up to 32 tries for a Hello that fails |

These were reasoned about, not built. The search has its own rate limit, and a seat tries the newest number outside it,
so forged Hellos cannot lock a reissued ticket out of the match. The link remembers the number, and the authority alone
judges it, against its ledger.

Reading the code with a revoked ticket in hand found three more ways in: inputs that a standby had kept, the four
links that a player may have at a relay, and the connection id that a Standing reveals. The refusal is a Standing that
the released protocol could never send (`left`, connection 0), so a released client that is playing stops, saying that
it was replaced. One that has not joined yet gives up after two minutes.

## The game

New kinds of presence would have been read by released modules as whatever their `else` branch means. They get a kick
as `TW_LEFT`, and the orders in a list at the end of `tw_tick`, where they never look. The ABI is 2 so that an old relay
refuses a module that would read that list.

## Old relays

An old standby acknowledges a record before it replays it, and drops its seat at an entry that it cannot read. Two old
standbys would both go, and the match with them. So orders and site limits are refused until no relay that is up is old,
which a relay tells from a mark among the games in a beacon. New fields in snapshots and results are written only when
used, behind a mark that stops an old reader (`base/addition.h`). Appended at the end, they would have been ignored: the
snapshot's reader never checked for bytes left over, and an old successor would have let a kicked player back.

Checked by hand on four relays of 6fa9d79, upgraded one at a time under a match with that release's client and module:
no takeover, orders refused by name until the last, and then the old client played on a reissued ticket.
