# `Containment.AHangIsPlaced...` failed now and then under AddressSanitizer

It failed once on the release commit of 0.6.0. The fault was right, but had no place, since the child had not answered its signal within 50 ms. Repeats showed it in 6 of about 70 runs, on idle cores too, so it was no matter of timing.

**Cause.** Before each call of a function that never returns, the sanitizer unpoisons the stack. On a signal's own stack it asks `pthread_getattr_np` where the thread's is, and that allocates.
The test's games hang inside the allocator, so the signal sometimes found it holding its lock, and `Worker::fail` waited for it for ever. Plain builds make no such call.

**Fix.** That one function is not instrumented. The test is unchanged.

**Test.** `Containment.AHangIsReportedWithoutTheSanitizersAllocator` installs an allocation hook that never returns. It failed every time without the fix, with the same message.
