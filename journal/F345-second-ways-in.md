# F345, F376: a large site's second ways in

## The problem

On 20 machines, Frankfurt's and Paris's took 130 to 390 matches each, and the others over 450 ([fleet-one-command.md](fleet-one-command.md)). That run's logs and summaries give no reasons for its refusals,
so the pattern is the evidence. Admission booked all of Frankfurt's entry load on Paris, and for players whose second nearest site is Paris it was right: a client falls back on its ticket's second way.
So the tickets have to change, and not only the books.

## Options

The numbers are how busy six entry threads may get among idle neighbours with one, two and one. They are arithmetic, checked against 4,000 tickets. Nothing ran on real relays.

| Option | Busy | Verdict |
|---|---|---|
| As before | 15% | |
| Spread the books alone | 60% | Paris would need 360% after the loss |
| Choose each second way by load | | Not built. A ticket outlives the load that chose it, and no other relay could work out the shares |
| Deal second ways by threads, and book the same shares | 60% | Built, and not merged, for the costs below |
| Relays tell each other what tickets they gave | | Not built. Only this is exact, and it needs a new message and the matches' ends |

A match's players at one site share their second site, so a frame still crosses each trunk once. A site that is no larger than its nearest neighbour keeps its tickets and its books.

## What dealing alone would cost

- At a large site, `"nearest"` no longer means the two nearest. The second may be up to 60 ms from the first. The effect on lag, and on a cell's peers, is not measured.
- My first version ignored backends that name both sites, and admitted 360% for Paris. Their matches are now judged as before.
- F375: where only some matches name both, the others are admitted as if all were dealt, which is a smaller reserve than before. So it is, until old matches end, after a site's threads change.
- F376 is older: a small site's players fall back on their own second nearest site, which need not be the one that is booked. The test reaches 106%.

## Booking by links

Tickets need not be told of at all. A client keeps a link to each of its ways in, and every entry relay already reports those to the authority, for drains. The authority now answers with the way that the player uses,
if the report had it wrong. So an entry relay can count its links by the site that their players come in at, and its beacon carries the five largest counts.
Admission books a site's measured load on the others in those proportions. Ends, reissues, restarts and ways that a client learned later all follow by themselves.

| Case | Ticket | Books |
|---|---|---|
| `"nearest"`, or a list of two sites | As before | Where the links are. If all of Frankfurt's players have Paris second, the refusal stays, and is true |
| A list of one large site | The second is dealt. No release said which site would be added | Likewise |
| A player with several other links | | At each, since we do not know its quickest |
| A player with none | | As if dealt, so the reserve is never less than the site's whole load |

On 20 machines with two entry threads each, refusals for entries were 11 of 484 logged, in a run with no fault. They had been 1,046 of 2,334 with three threads, in one with faults.

- A player whose list names its authority, and who goes direct for now, is not booked anywhere. It was not before either. An entry relay that carries few players cannot say what more would cost.
- My first beacon had one more byte for every relay. That alone took `Links.NoMatchStallsWhenEveryLinkLosesAThirdAtOnce`, which has no entry relay, to a gap of 1,032 ms. The list now hangs on a flag, so other relays send what they did.
  That story passes by its dice.
