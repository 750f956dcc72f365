# The replacement of a dead node waited for that node

**Found by** `EverydayFaultTest.twoNodesFailAtOnce`, after other changes had shifted its timing. One group had its fourth voter 10.3 s after the failure, and the test allows 10 s.

**Cause.** Each round of the site's controller waited 600 ms for the dead nodes, and so planned from statuses of that age. A finished copy still counted against the spare's limit of two, and cost another round.

**Fix.** A round waits 100 ms for a node that is already dead. A later answer counts in the next round, so a slow node can return. The test is unchanged.

**Limit.** In a site of over 16 nodes the collectors still wait.
