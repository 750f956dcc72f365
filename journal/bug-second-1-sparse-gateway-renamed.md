# second-1: one gateway with few readings was renamed

**Found by** the second tester of the feed names, a model.

**How it showed.** With about one reading per second and a round trip of 260 or 460 ms from their start, 4 of 6 HTTP gateways were renamed. Views with their dark meters stayed stale.

**Cause.** From reading: `TokenChains` compares samples of any size, and one can start between a reading and its repeat. It came with the detection of shared names, which stays because a falsely fresh view is worse.

**Fix.** None was tried. A minimum sample may fix it.

**Cost.** None.

**Test.** `views/second_1_sparse_gateway_renamed.py`, an expected failure.
