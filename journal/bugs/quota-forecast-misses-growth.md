# A change passed the comparison of quotas, and expired half of the readings

**Found by** a model that tested [that comparison](gained-history-expires-silently.md) on real processes, without any fault. Each command exited with 0, and meters then listed 200 of their 400 readings.

| Trigger | Cause |
|---|---|
| 500 busy meters left a partition that also had 4,500 slow ones | The moved share of the history was that of the meters: 10% for about 98%. A split assumed equal parts |
| Meters moved to a site whose standby was nearly full | The forecast asked only the replicas, so it missed that the holders' copies grow and shrink the quota of their own site |
| A takeover gave the site such a standby | The forecast had those nodes, but judged only the host's |

**Fix.** A move or split first assumes that the origin's whole history arrives. If that does not fit, the origin's owner draws 1,024 stored readings, and the share of the moved sources among them counts,
with three standard deviations added. Every check now includes the standby's site, and a takeover or site move also refuses growth outside the host.

Counting exactly would decode every page, a week of history. The page indexes alone were rejected too: a page can hold busy and slow meters, and has no bytes per series.

**Cost.** A large move asks every node of up to three sites, and waits 2 s if one is down. It omits a standby that the plan has found unreachable:
waiting for it let a reconciliation overtake a change in `ReconciliationTest`. Near a quota it also reads up to 1,024 pages at each origin. A move that would fit within 5% of the origin's history can be refused.

**Limit.** A change that adds at most 1/16 to each node's meters is still not checked, however busy they are, so that routine moves wait for no node.
`MoveQuotaTest.oneBusyMeterThatJoinsManyOthersExpiresNothing` is its expected failure.

**Tests.** `MoveQuotaTest`.
