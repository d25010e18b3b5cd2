# F345: a large site's second ways in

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

## What it costs

- At a large site, `"nearest"` no longer means the two nearest. The second may be up to 60 ms from the first. The effect on lag, and on a cell's peers, is not measured.
- My first version ignored backends that name both sites, and admitted 360% for Paris. Their matches are now judged as before.
- F375: where only some matches name both, the others are admitted as if all were dealt, which is a smaller reserve than before. So it is, until old matches end, after a site's threads change.
- F376 is older: a small site's players fall back on their own second nearest site, which need not be the one that is booked. The test reaches 106%.
