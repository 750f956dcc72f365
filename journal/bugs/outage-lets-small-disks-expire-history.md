# An outage let two small disks of five expire the history

Found by two models that tested this release's fixes, and present in 0.3.0. When a large node lost its vote, the two small ones expired 74 to 92% of a meter's readings.

**Cause.** The majority was counted over the present voters. Requiring more than half of those, as the first fix did, left the same loss with two nodes down.

**Fix.** `Replica.findMajorityValue` counts over all members, and a learner counts as having room. Expiring nothing while a group lacks voters was rejected: a site that runs on after a forced recovery
would fill its disks. So the number of voters always suffices.

**Limit.** A node that is force-recovered alone is therefore a majority, and expires by its own limit. Recover on a node with a normal disk.

**Cost.** With three of five nodes down, expiry depends on their [last limits](two-of-five-replicas-never-expire.md).

**Test.** `DiskLimitTest.twoOfFiveReplicasExpireNothingWhileOthersHaveLostTheirVotes`, with three voters, and with four, two of which sufficed in 0.3.0.
