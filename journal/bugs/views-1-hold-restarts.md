# Sources that did not matter restarted a hold (views-1, seeds-D, known-38)

**Found** by the views tester, a model. A 0 W meter that alternated between a healthy and a lagging feed prevented a shed. The simulator had
found a late shed after a change of owner (seed 90008477), which the seeds tester, a model, traced.

**Cause.** (1) A rise in the number of long-held sources was taken for lost events, whose weight is unknown. A meter that joins a long-lost
feed, or a last gasp whose feed is retired, raises that number too. (2) Logged margins exclude the held sources, and the next owner
subtracted those again.

**Fix.** (1) Only a new owner can lack events, so the check applies only to the seconds after one starts, and only to silent sources. (2) A
hold is logged with its `SubtractedSources`, which the next owner leaves out. The time of the last scan alone was rejected by reasoning: a
source usually turns held just before that scan, within the error of the ages.

**Cost.** About 10 bytes per logged hold. Earlier holds are still read.

**Test.** All seven cases of `HoldRestartTest` for these causes failed before the fix. The script passes on real processes.
