# F951: a relay that was cut off answered as if the mesh had no entry relays

**Found by** a tester, with `cut-off-relay-forgets-entries`. After a minute, a valid creation got a final `400`. As the cut healed, reissued tickets named the seats.

**Cause.** A listed relay forgot joined relays on their silence, even when it heard nobody at all.

**Fix.** It forgets an entry relay only while it hears most listed relays. Keeping every joined relay could make a minority wait for dead seats. Calling the view partial would stop all tickets for as long as most listed relays are away.

**What is left.** If every entry relay is a joined one and really is gone for a minute, the mesh has none. A reissue that does not say `"entries"`, a repeated request and a ping ticket then name public relays. Listing an entry relay, or making the others private, avoids that.

**Test.** `JoinedRelays.F951ThatAreEntryRelaysAreNotForgottenByAMinority` failed before the fix.
