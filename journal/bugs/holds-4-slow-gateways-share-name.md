# HTTP gateways with slow replies shared a name undetected (holds-4)

**Found** by the holds tester, a model. One of two gateways stopped, and its view stayed fresh.

**Cause.** With replies over 200 ms, each gateway has two chains of tokens that repeat each other's readings. `TokenChains` saw only that every source had several writers.

**Fix.** It keeps each sampled source's writers, and groups the chains that shared sources connect. Several groups are a conflict, and each continues under one name.

**Cost.** `FEED_CONFLICT` has a further field. The sample has up to 64 sources per chain.

**Test.** `SharedFeedNameTest.httpGatewaysWithTwoChainsEachGetOneNameEach` failed before the fix. The script is `views/holds_4_slow_gateways_share_name.py`.
