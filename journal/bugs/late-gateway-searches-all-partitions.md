# A late HTTP gateway searched all partitions in each request

A model found it while it read the code for the causes of [late feeds](../late-feeds.md), and reproduced it in the simulator. Its share in the storm was not measured.

**Cause.** A gateway that is behind keeps passing an old token. After a topology change, each of those requests asked every partition for the feed: up to 170 frames instead of 2, with 85 partitions.
A partition that answered after 100 ms, as one in a distant site does, also stayed in the token for ever. Every later request asked it again, and waited for it.

**Fix.** `FeedSearches` records for 2 s which partitions have denied a feed instance, also after the request has ended. The token marks partitions that were only searched,
so one that was written to, or named by a move, is always asked. A token is renewed before the reply only if it is 25 ms old, instead of 5.

**Tests.** `FeedTest.aPartitionThatAnswersAfterTheReplyIsNotAskedByEveryRequest` and `aGatewayThatKeepsPassingAnOutdatedTokenCausesOneSearchIn2Seconds`.

**Left.** The record is per node. A gateway that posts to another node each time repeats a late search until it returns to one within 2 s.
