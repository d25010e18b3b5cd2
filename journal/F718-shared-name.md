# F718: relays disagreed on who has a shared name

**Found** by a tester: `name-goes-to-older-relay`.

**Cause.** Each relay ranked the claimants by when it had first heard of them. Relays also passed on the name with digits as if it were the member's own.

**Fix.** A member carries the time of its start, and is passed on as it described itself. A wrong clock can favour the older relay, but all agree. It costs a few bytes for each member.

**Test.** `ASharedName.F718...`. It uses the new field, so it was not run without the fix.
