# One pipelining HTTP gateway was renamed as two (holds-1)

**Found** by the holds tester, a model. The fix of connectors-1 caused it. Dark meters stayed behind the lost name, so their views stayed stale.

**Cause.** `TokenChains` assumed that the chains of one gateway repeat each other's readings. A gateway can instead send each reading once and pass older tokens.

**Fix.** Such a gateway starts all chains before its first reply, and on the 200 ms schedule its tokens are at least 600 ms old. Chains that start within 2 s,
and all pass mostly tokens over 500 ms old, keep the name. None of them could keep a feed live alone.

**Cost.** Two processes with those properties send the same requests, and are not detected. A gateway that pipelines on a faster schedule, with younger tokens, is still renamed;
it avoids that by waiting for its first reply.

**Test.** `SharedFeedNameTest.aPipeliningHttpGatewayKeepsItsName` failed before the fix. The script is `views/holds_1_pipelined_gateway_renamed.py`.
The expected failure for both remaining cases is `onlyHttpGatewaysThatShareANameAreRenamed`.
