# second-1: one gateway with few readings was renamed

**Found by** the second tester of the feed names, a model.

**How it showed.** With about one reading per second and a round trip of 260 or 460 ms from their start, 4 of 6 HTTP gateways were renamed. Views with their dark meters stayed stale.

**Cause.** `TokenChains` took a source with an incomplete set of writers for evidence of two processes. A sample could start between a reading and its repeat.
Each chain also filled its own quota of 64 sources, so in a unit test a gateway with 1,000 readings per second, each of another meter, was always renamed.

**Fix.** `WriterSample` selects sources by hash, for all chains alike. A source with one writer counts only if it was written after a warm-up in which every chain has sent a request,
and 2 s before the comparison. A late reply can still keep a chain from repeating the only reading of a sample: with 400 ms of jitter, up to 10 of 3,000 modelled gateways were renamed in a minute.
So up to two samples that showed one process offset later ones, and a sample with a token over 0.5 s old needs another. That left none of 27,000, against 10,733 before the fix.

**Cost.** Two gateways with such tokens are renamed after 6 s instead of 3 s. A slow gateway with under about 1% of a shared name's meters can get one name per chain.

**Test.** `TokenChainsTest.aSingleGatewayKeepsItsName` failed in each case before the fix. The script is `views/second_1_sparse_gateway_renamed.py`.
