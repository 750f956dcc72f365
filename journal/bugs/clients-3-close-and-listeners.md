# Closing or a throwing listener left futures and feeds behind (clients-3, clients-5, clients-7)

**Found by** the clients tester, a model.

**Symptom.** `close` in a callback left futures incomplete. An `Error` in a listener stopped the client. An unnamed feed stayed
`lost` if its writer closed on an interrupted thread, or before its first batch was committed.

**Cause.** `close` on the loop stopped that loop before the stop tasks ran. Listeners were guarded against `RuntimeException`
only. The waits of `close` ended at an interrupt. An owner answered "no such feed" while the batch that creates the feed was in
its log.

**Fix.** `close` on the loop continues on a thread of its own. Listeners are guarded against every `Throwable`. `close` waits
uninterruptibly and keeps the interrupt status. An owner counts a pending batch of an unnamed feed as that feed. That alone
still failed one case of the test, in which the answer to an earlier query was taken for the confirmation, so `CLOSE_FEED` has its own reply.

**Cost.** `close` on an interrupted thread can take its usual 5 s plus 2 s.

**Tests.** `ClientLifecycleTest` and `FeedStatusTest.unnamedFeedIsRetiredIfItClosesBeforeItsFirstBatchCommits`. Each fails without
the fix.
