# Live topology changes

**Problem.** A meter must move between partitions and sites without losing its duplicate detection state, and no
fresh view may count it twice or not at all, although no log spans two partitions. Only one design was built.

| Decision | Reason |
|---|---|
| One partition's log commits the change, and the nodes finish it | A command that drove every step would leave meters frozen if it crashed |
| Owners activate when their own site's map has the new version | A cut between sites cannot leave one site half activated |
| A topology version per view, not per cluster | Views that a change does not touch keep their version and stay fresh |
| The activation builds a new view table over the same sources, and restarts the owner | Handles stay valid, and the path of a reading gains no check |
| A row whose inputs disagree is published, marked as mixed | The view keeps moving, and every reader flags it stale |

The feature's own random test passed, and the whole-system checkers then found wrong sums on followers, a moved
aggregate that went back, and a mixed row with the wrong reason; see [checker findings](checker-findings.md) and the
[promise check](promise-check.md). The pause of a move at full partition size has not been measured.
