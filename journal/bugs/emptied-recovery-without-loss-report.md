# Emptying a force-recovered node left no loss report

**Found by** a model that tested an earlier release, in one run. `SingleSiteForkTest` then reproduced it.

**Symptom.** In a site without a standby, one node was force-recovered, saved readings and stopped. The other four resumed without it. It returned and waited, and once its disk was emptied `cluster status` was healthy.

**Cause.** Only a replica that had set its own log aside reported lost commits. One that waits with a later recovery never does so.

**Fix.** The leader logs the loss when it first hears such a member.

**Limit.** If the disk is emptied before that contact, the four receive what they would after an ordinary power loss with one lost disk, and only a node that held a later row can report it.

**Cost.** The report also appears if the recovery saved no reading, and then needs `cluster acknowledge-loss`.

**Test.** `SingleSiteForkTest.theWritesOfARecoveredNodeThatIsEmptiedAreReportedAsLost`.
