# An exception for a remote input was only logged (operations-9)

**Found** by the operations tester, a model. A view stayed stale, `explain` blamed its link, and `cluster status --check` passed.

**Cause.** The parent's `addInput` runs at the input's owner, where it stops no replica. Only stopped replicas were reported.

**Fix.** That owner keeps the exception while it lasts, and gives it in its status and in the explanation of the link.

**Cost.** None.

**Test.** `RemoteInputFailureTest` failed before the fix. The script passes on real processes.
