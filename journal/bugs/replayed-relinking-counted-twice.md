# A replayed relinking counted a transformer twice

**Found** by the model that wrote [edits in place](../relinking-in-place.md), on reading the reconciliation again. No release had it.

**Cause.** A site lost two changes that moved one transformer between substations, and the archives had evicted the first. The second lists only the link that it removes and the one that it adds,
so its replay left the transformer under its original substation too. Both were fresh. A full list had replaced every link.

**Fix.** A reconciliation that lacks an edit replays no change of links. It merges instead: each actor keeps its owner, the application derives the links, and the loss is reported as before.

**Test.** `ReconciliationTest.aLostRelinkingAfterAnEvictedOneCountsNoTransformerTwice`.
