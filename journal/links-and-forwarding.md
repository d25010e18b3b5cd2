# Where a player's encryption ends

**Problem.** Three things need a relay that is not the authority to handle a player's datagrams: a standby keeps inputs
during an outage, any relay can be a detour, and a restarted client must find a match whose first three relays are gone.
The starting design had relays forward datagrams unopened, and also had a frame body cross a trunk once for all the
players behind a relay. Those two conflict: a body sealed for each player cannot be shared.

**Options.**

| | Forward unopened | End the link at the entry relay (chosen) |
|---|---|---|
| Standby keeps inputs | Needs its own keys as well, so two mechanisms | The same path, plus a copy |
| Frame to ten players behind one relay | Ten sealed copies | One body and ten short tails |
| Duplicate over two paths | Dropped before decryption | Costs one decryption, about 50 ns |
| Secrecy from the entry relay | None: every relay holds the mesh secret | None |

The first was not built, since its one gain is 50 ns on a duplicate that has already cost microseconds in the kernel.

**The handshake** is one round trip and stateful. A stateless cookie would cost a second round trip on every link, and a
client opens three at each join. State is bounded instead: four links for a player at a relay, unproven ones displaced
first, and only for a Hello that proves the ticket's key.

**Joins compare and swap.** A join that simply fences the earlier connection lets a delayed Join from a client that has
crashed fence its own replacement. A Join therefore names the generation that it replaces. A first join guesses 0 and
pays nothing; a rejoin pays one round trip to learn the number.

**No counter on the wire wraps.** Ticks, seqs and frame numbers go as varints, which costs a byte more than truncation
after 4.5 minutes, and removes a class of bugs that only long matches show.
