# F871: an old ticket kept an entry relay from finishing its drain

**Found by** a tester, with `old-ticket-blocks-entry-drain`: a hand-made client sent a `Shrink` every second, and the drain still waited after 90 s.

**Cause.** A drain waits for each fresh link until the authority or the homes spare it. Any message kept a link fresh, but only some made the relay look for the match.

**Fix.** While an entry relay drains, every message does. It costs nothing outside a drain.

**Test.** `Entries.DrainThoughTheTicketOfAFinishedMatchKeepsALinkOpen` failed before the fix.
