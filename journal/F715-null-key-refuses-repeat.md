# F715: a repeat that spelled an absent key as null got 409

**Found by** a tester, with `calls/null-key-refuses-repeat`. So did one that wrote 5 as 5.0.

**Cause.** The body was hashed as it was spelled.

**Fix.** Nulls are dropped, and whole numbers written as such, before hashing. A binding also matches the hash of the body as spelled, which is what 0.6.0 stored. It costs a second hash of the body.

**Tests.** `backend.repeats_test.Repeats`, `test_nulls_and_the_spelling_...`, and `KeyedCreation.ABindingOfRelease060...` for old rows.
The first fails on 0.6.0.
