# F755: a repeated creation named a relay ""

**Found by** a tester, with `doors/repeat-names-no-relay`, after the joined relays of the match's birth had left. The reply also called the match far-flung.

**Cause.** The reply was worked out again from the seats of the birth, with one home standing in for them.

**Fix.** If any of those has left the mesh, the match is looked up, and the reply and its tickets name its present seats. If it is not running, the reply names those that are left, which may be none. `far_flung` comes from the binding (F714).

**Cost.** One look-up, for such a repeat only.

**Test.** `KeyedCreation.ABindingOfRelease060StillAnswersOnceItsBuildAndItsSeatsAreGone`.
It was seen to fail without the fix.
