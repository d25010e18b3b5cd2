# F751: rotating a token gave one `creation_id` two matches

**Found by** a tester, with `doors/token-rotation-doubles-match` and `doors/mesh-check-misses-token-name`.

**Cause.** An id's key comes from its token's name, and the only way to have two values at once was a second name. The fingerprint of the mesh file left names out.

**Fix.** An entry of `[[tokens]]` may have an `other_token`, and the manual rotates by that. The fingerprint covers it and the name. Keys are derived as before, so stored bindings match.
Allowing two entries of one name was dropped: a copied entry would let one service repeat another's creations.

**Cost.** The fingerprint of a file with `[[tokens]]` differs from 0.6.0's, so `mesh check` names the relays of the other release during an upgrade.

**Tests.** `backend.repeats_test.Repeats`, `test_both_values_of_a_token_share_its_ids`, and `MeshFile.ATokensNameAndBothItsValuesAreInTheFingerprint`.
Each was seen to fail without the fix.
