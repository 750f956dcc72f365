# What former nodes acknowledged in isolation was lost silently (known-7, backups-11)

Found by a model that read the documents; the marker by the backups tester, a model. Nodes of a site that was taken over serve if they start
while cut off. They then stopped without any report. A corrupt `site-taken-over` marker also let them start again.

**Cause.** Nothing recorded that service, and a corrupt marker read as a missing one.

**Fix.** Each handshake states how long ago the node served; `ServiceRecorder` keeps that on disk while the standby is unreachable. The node
that refuses the handshake commits a loss to the site's catalog. An owner that finds its epoch replaced by a move does the same. The marker counts by its existence.

**Cost.** The map and catalog have format 3. A cut-off node writes a small file each second. The report also appears if the nodes served but
got no event. It compares the refusing node's clock with that of the takeover command.

**Tests.** `FormerEpochTest.formerNodesThatServedInIsolationAreReportedAtTheirFirstContact`,
`idleNodesThatServedFromDisksOfBeforeTheMoveAreReported`, `aCorruptMarkerKeepsAFormerNodeFromStarting`. On real processes,
`recovery/backups_11_corrupt_takeover_marker.py`, `recovery/known_7_isolated_former_nodes.py` pass.

**Why it cannot be prevented.** The site loses power and is cut off. In one history an operator then takes it over, and in the other nobody does. Its nodes restart
with the same disks and get the same messages in both, and P6 requires them to serve in the second. A lease would end that service during every long cut.
`FormerEpochTest.formerNodesThatStartInIsolationAcceptNoEvents` is the expected failure.
