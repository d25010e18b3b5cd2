# The model covers every rule of seating

**The problem.** The model knew one change: replace or remove a seat by a joint step. A pair's third seat, the bequest, growth from three to five, a benched seat's return, letting a draining seat go and the roll call were
argued only in this journal. A fix for [F226](F226-pair-lost-amid-a-handoff.md) had been turned down because the model could not check it.

**One step in place of a step for each rule.** With `ANY_CHANGE` an authority may move to any set of seats. Every rule about sites, drains and benching only picks such a set, so none needs a model of its own, and a new one needs no new case.
It costs states, so the bounds are spread: three seats with three epochs, or four steps; four seats with two of each; five seats with one step. The bequest, the dismissal and the roll call are steps of their own, since a seat acts on them without a quorum.

**Wrong guesses.**

- I planted "one seat takes two more in one step" and "a pair drops its standby as it grows" as wrong rules. Both hold, in 35,000 and 75,000 states. The authority is in every quorum of the old seating, so whoever is elected has its log.
  The unsafe step is from three seats to five, where the two standbys can elect without it. That is `GROW_AT_ONCE`.
- Two wrong bequests were not caught at first, because the model's sole heir played no ticks as it took office, and so never published. They are now caught by the logs, and `pair-plays` has the heir publish.
- A case with a pair, an input and any change took 2.6 million states. Split in two, the half with the input takes 21,000.

**The roll call is safe only with time.** With no assumption, Spin finds this: B stands and has C's vote, C dies, and A has a longer log whose seating cannot win. B is found spare, and then takes office with the dead seat's vote, where it and A are a majority.
The code is safe because a seat goes only after 17 s without an authority, and a candidacy lasts for two lengths of support. The model says so by calling the roll only while nobody stands. It does not check that answers which are up to 4 s apart are as good as one instant's.

**Cost.** The 19 new cases have 4.2 million states, beside 30.1 million before, and make the stage 14% longer.
