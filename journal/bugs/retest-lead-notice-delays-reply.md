# An invalid reading of an unreachable meter delays its feed's reply

**Found by** the retest tester, a model, in one run. Open.

**How it shows.** During a cut the reply takes 1.1 s instead of 0.1 s. The views of a gateway that waits for each reply can then be stale in the healthy sites.

**Cause.** The request waits for the reading's `RejectionNotice` as it does for a valid reading, which has the same [documented](../../docs/feeds.md#http) delay.

**Rejected.** Replying without the notice of a stalled partition drops that notice, and the gateway does not resend an invalid reading. An owner that returns within
the timeout would then keep a last gasp as a known zero, which [once caused a wrong command](commands-1-invalid-after-last-gasp.md). A fix needs notices that outlive their request
and hold back the feed's later tokens at any node.

**An attempt** did the first half: it replied once only notices for stalled partitions were left, and kept their stream open until the timeout. The expected failure then passed.
In 152 simulated heals that reached two nodes at once, 113 notices arrived in time, and no confirmation through the other node passed one. It was still discarded.
By reasoning, a node that regains the owner first would confirm the last gasp as a known zero while the notice waits, which the present reply prevents. Preventing that needs a deadline per partition in the feed's token.
It also did not cover a meter that the node has yet to locate.

**Tests.** `RequestIngestTest.anInvalidReadingOfAnUnreachableMeterDoesNotDelayItsFeedsReply` is an expected failure.
`aRejectionNoticeReachesAStalledOwnerThatReturnsWithinTheTimeout` shows what the wait achieves.
