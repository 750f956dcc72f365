# A new reader got no last version during a cut (history-8, history-12, record-10)

Found by the history and record testers, both models. 503 at idle nodes, just after a split, and after the removal of a node.

**Cause.** The holders of a hosted site were its host's nodes. A page dropped moved views before their new page had them. Former holders
dropped their pages at once.

**Fix.** Idle nodes are each other's relays. A page whose views change keeps its former rows for 6 s. A former holder keeps its pages for 10
s, and its successors ask it.

**Cost.** Idle nodes subscribe across sites, as their site did. Java clients still use the host's relays. Just after a split, a fallback row
can be one renewal older.

**Tests.** `HostedSiteTest.idleNodesGiveANewReaderTheLastVersionsDuringACut`, `FallbackRowTest.aCutJustAfterASplitLeavesARowOfEveryView`,
`newHoldersGetTheRowsFromTheFormerOnesDuringACut`. On real processes, `history/idle_nodes_during_cut.py`,
`history/split_before_cut_loses_rows.py`, `recovery/record_10_removal_during_cut.py` pass.
