# libraries-3: a query counted a shared input twice

**Found by** the libraries tester, a model.

**How it showed.** Two views below the queried one linked the same input. The page had two matches and a `total_count` of 3.

**Cause.** A walk visits an actor once for each path. The matches were merged by id, and the counts were added.

**Fix.** A query on a view merges counts by partition and view, also across replies. A query on the cluster visits each view once, and keeps one number.

**Cost.** About 7 bytes per view with a match in the replies to a query on a view.

**Test.** `QueryTest.anActorWithSeveralPathsToTheViewCountsOnce`, and `recovery/libraries_3_query_counts_shared_input_twice.py`.
