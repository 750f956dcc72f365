# `connect` failed if the first URL had not joined (clients-8)

**Found by** the clients tester, a model.

**Symptom.** `connect` and `watch` failed after 15 s although the second URL was healthy.

**Cause.** Both took the first 200 from `/v1/cluster`, also without a cluster id.

**Fix.** Both go on to the next URL. If no node has joined, `connect` still waits for `cluster init`.

**Cost.** None.

**Tests.** `ClientLifecycleTest.connectsPastANodeThatHasNotJoined`, which fails without the fix.
