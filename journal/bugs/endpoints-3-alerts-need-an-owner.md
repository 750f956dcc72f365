# endpoints-3: two alerts could not fire in the outage that they describe

**Found by** the endpoints tester, a model.

**How it showed.** `TielineIngestStopped` did not fire for a site without a majority, nor `TielineStandbyBehind` for a site whose standby was down.

**Cause.** Only owners report `tieline_sources`, and only the holders of a copy report its lag.

**Fix.** The first rule also covers a site that has replicas and no leader. The second also fires once a site's lag series have been absent for a minute while a node is down.
It requires that they existed in the last 7 days, because a Prometheus may scrape only its own site.

**Cost.** A site without sources raises the first alert when it loses its majority.

**Limits.** A site whose nodes are all down raises `TielineNodeDown`, and not `TielineIngestStopped`.

**Test.** Two cases in `deploy/prometheus/alerts_test.yaml`, and `connectors/endpoints_3_alerts_need_an_owner.py`, also with `--standby`.
