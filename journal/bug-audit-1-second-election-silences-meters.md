# Two quick elections made every meter silent (audit-1)

Found by the audit tester, a model. An owner stalled, and its successor stalled just after its election. The third leader advanced the owner time by 12 s, so reporting
transformers were listed as outages, and real outages started earlier.

**Cause.** A follower forgets its last contact with an owner when a leader that has written no command changes its log. The estimator took that for a restart of all replicas.

**Fix.** A process that has followed an owner continues from the owner time of those entries, if the median wall clock agrees within 3 s. That also covers a leader's snapshot.

**Limit.** If the median clock also steps by more than 3 s between those elections, the outage is still unknown, and the meters are silent until they report.

**Tests.** `OwnerTimeTest.twoQuickElectionsAreNoOutage`, and `history/audit_1_second_election_silences_meters.py`.
