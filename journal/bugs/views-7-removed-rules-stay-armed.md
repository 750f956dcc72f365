# Removed rules stayed armed (views-7, history-2)

**Found** by the views tester and the history tester, both models. After a split that the command's map lacked, `rules apply` of an empty
file printed "0 armed", and the rules in the new partitions shed load.

**Cause.** The edit and its final check ran over the partitions of the map that the command had fetched first.

**Fix.** Each reply now has a `PartitionCoverage`: the partition's edit version, and those that its site has published. The partition that
gave views away therefore names the one that took them. The command succeeds only if its final replies cover every partition at one
topology. Otherwise it reads the catalogs and starts again. Reading the map anew would not have sufficed: a view can also move between two
replies.

**Cost.** `rules apply` also waits while a change is activated in only some partitions, or a partition awaits reconciliation. Its edits take
effect before that wait. A reply grows by about 5 bytes per edited partition of the cluster.

**Test.** `RuleCoverageTest.aRemovalReachesPartitionsThatItsMapLacks` failed before the fix. Both scripts pass on real processes.
