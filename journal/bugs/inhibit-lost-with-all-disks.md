# An inhibit is lost when all disks of a cluster return as old copies

**Found** by a model that [fixed the rollback of one site](restarted-site-lacks-inhibit.md). The rules then act despite the inhibit.

**Not fixed.** Two histories leave the same bytes on every disk: the cluster stops at the time of the copies, or it gets an inhibit first and the copies are put back. No process outlives either.

| Option | After a power loss | After the rollback |
|---|---|---|
| Act once every site has answered (present) | An overload is shed | It is shed despite the inhibit |
| Wait for `rules confirm` if every partition has restarted | No overload is shed until an operator confirms; in a cluster of one node, after every restart | No command |

Unlike a second owner, the wait is not harmless: a blackout that stops every server is followed by the overloads that the rules exist for. The rollback is an operator's own action, after which the states are `unknown`.
`cluster restore` suspends the rules, so it is the safe way to return to old data.

**Test.** `RestartedSiteRuleTest.anInhibitOutlastsARollbackOfTheWholeCluster`, an expected failure.
