# A filtered list had an end before its start

**Found** by a model that tested 0.3.0. After a blackout of 600,000 meters, `overload_end` came some pages before its `overload_start`.

**Cause.** A partition whose scan reached its time limit without a match had no entry in the merge, so later events of other partitions passed it.

**Fix.** Each reply has the recorded time that its scan reached, and a page ends at the earliest of the unfinished ones.

**Cost.** Such a page can be shorter.

**Test.** `EventPagerTest`.
