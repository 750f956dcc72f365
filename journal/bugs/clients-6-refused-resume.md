# A refused resume discarded the copy for good (clients-6)

**Found by** the clients tester, a model.

**Symptom.** After a failover to a node at its subscription limit, copies had no version and never recovered.

**Cause.** Python and TypeScript handled `error` like `gone`.

**Fix.** Both keep the copy, which reads stale with the refusal as its reason, and subscribe again every second.

**Cost.** A subscription that is invalid for good costs one message a second.

**Tests.** `test_keeps_the_copy_and_retries_a_refused_resume`, and its counterpart in `sleep.test.js`. Both fail without the fix.
