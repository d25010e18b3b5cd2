# F1141: behind entry relays, a match's last events were sent under another match's id

**Found by** a tester of [F912](F912-last-events-lost.md), on real relays. Six matches ended while their players, behind entry relays on lines of 450 kbit/s, were away for 4 s. Then both standbys restarted.
The last events came at 2 to 4 kB a second, and 10 of 12 players got a gap after 30 s.

**Cause.** With no standbys the authority makes no frames, and `Sessions::tell_end` runs the stream of events by itself. What goes through another relay is bundled until `Downlink::finish` names its match, and only the turns that also
repeated the result called that. After any other turn, the next match to finish sent the bundle as its own. The entry relay rightly dropped it, since the link was not of that match, so nobody got another's events.
The stream saw 54 to 80% loss, and slowed down. With one match on a thread the events were only late, which is why no story had shown it.

**Fix.** Each turn is finished. Every other sender through a `Downlink` was read, and does so already.

**What failed.** The tester suspected `Forwarding::forget_seats`. With that keeping an authority that still sends, 6 of 6 lost events as before, so it is unchanged.

**Test.** `EventStreams.F1141*`, seen to fail before. On real relays 5 of 6 lost events before, and none of 6 after. They closed 3.7 to 5.3 s after the end.

**Cost.** None is known.
