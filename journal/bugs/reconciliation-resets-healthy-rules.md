# A reconciliation reset the rule states of healthy sites

**Found by** the tester of the operator's tools, a model, who also read the second form in the code.

**How it showed.** A transformer moved into a site, which was destroyed during the next topology change and taken over. Two transformers of another site, which no change named, got a second shed.
One of them was then not restored when its load fell. In the second form, a rule that `rules apply` had removed came back.

**Cause.** Each partition of a broken change gets the archived rules of all partitions, because their views may end up anywhere. It started every archived rule whose view it owned,
and then forgot the last action of all its states that had not decided in its present version history.

**Fix.** A partition's own rules are current for a view that it has kept: one that it owned before the edit, that is not replaced, and whose rules are not frozen for an export.
It takes no archived rule for such a view, and forgets none of its states. For the other views the newest export now wins, instead of the oldest.

A view that was imported in the broken change still becomes `unknown`. Its origin may be the site that went back, and may have acted since.
That includes a move between two healthy sites, as T1 of the test shows: the destination sees only an export, and not whether its origin lost entries afterward. Such a view can get its shed again, from the same rule,
and is then restored only by `restore_after_ms` or a dispatcher. A fix needs the planner to name the exports between partitions that have both lost nothing. It was not built.

**Limit**, from reading. If a view moved twice, both moves are lost, and a rule was removed between them, that rule comes back until the next `rules apply`.

**Test.** `ReconciledRuleTest`. Its first version rolled the site back after a fixed time, which later changes moved past the end of the move; it now waits for the commit.
