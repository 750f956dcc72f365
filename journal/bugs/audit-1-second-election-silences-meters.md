# Two quick elections made every meter silent (audit-1)

Found by the audit tester, a model. An owner stalled, and its successor stalled just after its election. The third leader advanced the owner time by 12 s, so reporting
transformers were listed as outages, and real outages started earlier.

**Cause.** A follower forgets its last contact with an owner when a leader that has written no command changes its log. The estimator took that for a restart of all replicas.

**Fix.** A process that has followed an owner continues from the owner time of those entries, if the median wall clock agrees within 3 s. That also covers a leader's snapshot.

A step of the median clock above 3 s between those elections still made the outage unknown, as a developer, a model, read in the code. Now the monotonic clock decides
if the new owner committed an entry of a known leader in the last 3 s.

**Limit.** A longer failover with such a step counts as an unknown outage, and the meters are silent until they report.

**Tests.** `OwnerTimeTest.twoQuickElectionsAreNoOutage`, with and without a step, and `history/audit_1_second_election_silences_meters.py`.
