# copies-5: large bodies of unknown meters still exhaust a small heap

**Found by** the copies tester, a model.

**How it showed.** 16 clients each posted 200,000 unknown meters to a node with 512 MiB and 400,000 meters. It exited in 4 of 7 runs. a99bac65 survived two short runs, too few to compare.

**Cause.** Not established. A histogram under that load had about 290 MB live, mostly `long[]` and `byte[]`. The budgets may omit part of the pending look-ups, or large arrays may fragment the rest.

**Fix.** None was tried.

**Cost.** None.

**Test.** `recovery/copies_5_unknown_meters_exhaust_heap.py`, an expected failure.
