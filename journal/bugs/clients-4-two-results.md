# One event got two results, and a flush never ended (clients-4, clients-15)

**Found by** the clients tester, a model.

**Symptom.** Closing a writer gave `OWNER_UNREACHABLE` to events that already had `SAVED`. `flush` returned false while another
thread kept writing.

**Cause.** `Lane.discardEvents` reported events that another partition's batch had taken over. `flush` set its barrier only when
both staging buffers were empty.

**Fix.** Redirected events are skipped. `flush` counts the events written before the call, and sets its barrier when the stream
has taken that many.

**Cost.** None.

**Tests.** `IngestRouterTest.closingReportsNoEventThatAnotherPartitionHasSaved` and
`ClientLifecycleTest.flushEndsWhileAnotherThreadKeepsWriting`. Both fail without the fix.
