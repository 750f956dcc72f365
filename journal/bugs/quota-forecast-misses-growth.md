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

**Small changes.** The first fix skipped a change that adds at most 1/16 to each node's meters, so that routine moves waited for no node. One busy meter could thus expire its new partition's history.
Every move is now checked. For a small one, two things differ:

| Problem | Rejected by reasoning | Chosen |
|---|---|---|
| A node that is down would delay each move by 2 s | A fixed short timeout, which a command that is still opening its connections would miss at every node | Wait for a majority of each origin and destination, which the move needs anyway, and then 0.25 s |
| Nodes whose limit ends their history are always full, and the margins of many small transfers would add up to a refusal | No sample | The measured share without a margin |

The first version waited for a majority of every edited partition. That includes the parents' sites, which it does not ask, so the test with a node down measured 1.8 s more.

A small move costs one more round trip before its locks, 42 ms in the simulator. If the whole history of its origins would not fit, it also costs the sample.

**Limit.** Each change may add 1/16 to full nodes, and a small one the error of its sample too. A standby's node that answers over 0.25 s after the replicas is not compared.

**Tests.** `MoveQuotaTest`.
