# Where cells, memory and stand-ins meet

Each of these designs passed its own tests. Real relays in odd meshes, with a backend that checked every answer, showed three faults, two of them where one design meets another.

## A full member of a cell (F282)

Cells count a member that is up, however it fares, so that congestion gains no peers. The memory books let a relay refuse a seat. Admission adds up the room of a whole *site*.
So with one small relay among three sites of two, the mesh took a match, its cell's member refused, no spare was tried, and a second relay of another site took the seat. One site then held the majority, for good.

| 30 creations, one relay with 200 MiB and five with 4,000 | Took 4 s | Two seats on one site |
|---|---|---|
| Before | 8 | 8 |
| A member that said no makes way for a spare | 0 (the slowest took 278 ms) | 0 |

A refusal is an answer, and only a relay that cannot hold the seat gives one, so it is no sign of congestion. The price is one round trip at such a birth, and a peer while the member is full.

We did not judge by `seat_room_kib` instead. It would save that round trip, but it speaks for a relay's roomiest thread, and the match's id fixes the thread.

## Recordings had no stand-ins (F280)

Results go to stand-ins when drains leave too few homes. Pieces of a recording went only to homes, or else to the seat's own disk.

- With one home left, a piece had one copy, and that site's loss lost the recording.
- With none left, a draining seat put its pieces on its own disk. Its sweep handed those over at once, but the outbox did not know, and held the drain for the 30 s that it keeps a piece with one copy.

The second showed in three of six random orders of drains. The outbox now offers pieces to the results' stand-ins after the homes that stay. The two orders that we ran again had no slow drain. Telling the outbox what the sweep had done would have mended only the second.

## A line from the future (F281)

A reload refused an `expired_through` that was yet to come, and a start took it. After a rolling restart every new result was `410 result_expired`, and `mesh check` found nothing. A start now refuses it too, by the machine's own calendar, since it has heard no other.
A machine whose calendar is behind the line starts only if its `layout` vouches for it. Ignoring the line until its time would only have put the wrong answers off.

## A wrong guess

We expected trouble from the upgrade from 0.5.0, from changing a relay's threads or site under play, and from the death of a whole cell. They showed none.
