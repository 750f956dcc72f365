# copies-4: the status ignored a cut of a hosted site's own nodes

**Found by** the copies tester, a model.

**How it showed.** After `move-site`, the idle nodes served stale views behind a cut, and the status was healthy.

**Cause.** Links were measured only from catalog replicas.

**Fix.** A hosted site's links are measured from its idle nodes.

**Cost.** One request for each idle node.

**Test.** `HealthReportTest.theStatusIsUnhealthyDuringASplit`, and `recovery/copies_4_cut_of_hosted_site_is_healthy.py`.
