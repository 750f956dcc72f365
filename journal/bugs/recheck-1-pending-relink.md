# A takeover was never reconciled while a relink was pending (recheck-1)

**Found by** the recheck tester, a model.

**Symptom.** While site b was cut off, site a removed a substation and was then destroyed. After the takeover it answered `retry` for good, and the advised `topology apply` added a moved meter
without its readings. `topology export` omitted that meter and exited with 0. Without a move between sites, the whole change was dropped.

**Cause.** Site b still linked the substation, and the planner took that for a sign of an edit that no archive has.

**Fix.** The input's site decides whether a link exists, so such a link is a conflict only if one of that site's edits is really missing. A reconciliation that leaves any
outdated link requests a relink. The export fails while a partition lacks a change.

**Cost.** None.

**Tests.** `PendingRelinkTest` fails in both cases with a removal. `ReconciliationTest.anEvictedMoveIsReportedAndRepairedByTheWholeFile` covers the export.
`recovery/recheck_1_takeover_after_substation_removal.py`.
