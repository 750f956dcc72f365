# An invalid reading of an unreachable meter delays its feed's reply

**Found by** the retest tester, a model, in one run. Open.

**How it shows.** During a cut the reply takes 1.1 s instead of 0.1 s. The views of a gateway that waits for each reply can then be stale in the healthy sites.

**Cause.** The request waits for the reading's `RejectionNotice` as it does for a valid reading, which has the same [documented](../../docs/feeds.md#http) delay.

**Rejected.** Replying without the notice of a stalled partition drops that notice, and the gateway does not resend an invalid reading. An owner that returns within
the timeout would then keep a last gasp as a known zero, which [once caused a wrong command](commands-1-invalid-after-last-gasp.md). A fix needs notices that outlive their request
and hold back the feed's later tokens at any node. That was not tried.

**Tests.** `RequestIngestTest.anInvalidReadingOfAnUnreachableMeterDoesNotDelayItsFeedsReply` is an expected failure.
`aRejectionNoticeReachesAStalledOwnerThatReturnsWithinTheTimeout` shows what the wait achieves.
