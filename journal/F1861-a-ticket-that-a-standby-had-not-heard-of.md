# A ticket that a standby had not heard of (F1861)

Of 20,000 fresh seeds on 5782fb59, four lost a timely input's tick at a change of authority. 0.7.0 lost two in 50,000, but its auditor did not yet count an input that came by no link.

I expected four causes, and printed each successor's backlog as it took office. In three (800000547, 800002835 and 800017515) the player's inputs were not in it, though they had come [by no link](F641-inputs-without-a-link.md).
Such a datagram does not say which ticket sealed it, and a seat tried only the newest that it knew. A standby learns of a ticket when it learns that the order was committed, and the backend can have the ticket before that.
So a player who had just been let in, by a fill or a reissue, lost what it sent to a standby that lagged. I saw the failed opening in two of the three. All three pass with the change.

| Option | Why, or why not |
|---|---|
| Try all 32 tickets | A forgery would cost 32 keys. Handshakes do this, under a budget of their own. |
| Name the ticket in the datagram | A client does not know its ticket's number. |
| **Take the number from the client's link, proven or not, and try the next one too** | Kept. A Hello has already searched for it. A forgery costs two keys for each secret, where it cost one. |

What is left: a standby that is two orders behind for one place, and has no link with that client. The datagram is then dropped, as before.

The fourth seed, 800014050, is at the window's edge. The heir had restarted, so it could not read the linked copy, which came 148 ms late. The unlinked copy came 3 ms after it, and was rightly refused.
The auditor dates an input by its first copy, readable or not, so that it can see F641 at all. I left it that strict.

## A false conviction in the same sweep (F1862)

Seeds 800040702 and 800044499 convicted a relay of showing a late player its own tick. Both play at 30 Hz, and had a pause of 1.7 s. Lateness is free until a second after play resumes, and a pause lasts up to 52 ticks.
The checker allowed 2 s from the successor's first head, which is too little under about 60 Hz. It now allows a window, those 52 ticks and a second. That is 121 ticks for 120 at 60 Hz, looser below that, and stricter above.
