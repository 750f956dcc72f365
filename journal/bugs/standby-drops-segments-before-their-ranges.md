# A standby dropped expired segments before it had their deleted ranges

Read in the code by a model that tested 0.3.0, and reproduced in the simulator. A takeover just after an expiry lacked the partition's only segment of deleted ranges.

**Cause.** A copy made one attempt at up to 4 MiB of such segments, and counted without them. The holder then released the former ranges, which hold every earlier expiry.

**Fix.** A copy waits for new ranges if it releases a local file that they replace.

**Cost.** The copy after an expiry takes as long as the transfer of the partition's ranges, which adds to the standby's lag.

**Test.** `StandbyReplacementTest.aCopyCountsOnlyWithTheRangesOfTheSegmentsThatItDrops`.
