# A merged baseline lost the earlier shed's reductions

**Found** by the simulator: in `closed-loop` seed 42, a follower's replay differed from its owner's checkpoint.

**Cause.** A second shed without a confirmed restore merges both baselines, and keeps the first shed's reductions as lower bounds. The result counts as unmeasured, and the encoding omitted the reductions
of an unmeasured baseline. A replica that restored a snapshot, and every partition that a restore's scan reached, therefore lacked those bounds, and could take part of the shed's own effect for a fall in demand.

**Fix.** The encoding has the reductions whenever one of them has a bound.

**Test.** `ShedBaselineTest.theEncodingOfAMergedBaselineKeepsTheEarlierShedsReductions`.
