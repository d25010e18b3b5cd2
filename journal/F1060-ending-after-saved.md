# F1060: a look-up said `ending` after another had said `saved`

**Found by** a tester's checker, as a lead, and then shown on the mock mesh.

**Cause.** A look-up calls a result saved as soon as it finds two copies. The authority hears of those later, and its word alone was enough for `ending`.

**Fix.** That word now waits until all homes but one have been found without a copy. After a second, a home whose disk is slow counts if it has not taken the result from the authority. If too few answer, the look-up is `unavailable`.

**Cost.** A look-up of a match that is ending takes as long as its homes do, and gets 503 while two of them are out of reach and it finds no two copies.

**Not covered.** A copy that repair brought to a home whose disk then turns slow. Nor is `running` held back, which a deposed authority can say until it learns better.

**Test.** `Saving.NoLookUpSaysEndingOnceAnotherHasSaidSaved` failed without the fix.
