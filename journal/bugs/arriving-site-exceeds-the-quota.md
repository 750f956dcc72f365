# A move or a restore expired the history that the new nodes had no room for

Found by a model that tested this release's fixes, and present in 0.3.0. With 1.9 MB of history and a `max_history_bytes` of 1 MiB, `move-site` and `restore` exited with 0.
Seconds later a meter listed 0 of 20,000 readings, and the former node had deleted its files too.

**Cause.** The audit asked only whether each listed file exists. An arriving file is pinned whatever the quota is, and an expired segment is no longer listed.

**Fix.** `QuotaForecast` computes each node's quota from its limit, the listed bytes, and the replicas and standby copies that the new map gives it. A move checks that before its first step and
again before its last trial, and is refused if a majority of any partition's replicas would be short, the host's partitions included. A restore or a takeover from a backup goes ahead, names the backup's
segments beyond the quotas, and exits with 1. Reading the owners' cutoffs afterward was rejected: it races with the expiry, and misses the standby copies that arrive after the command.

**Cost.** Two more requests to each node in a move, before the site stops. A site whose history fills its limit cannot move to equal nodes that have history of their own, until `retention_ms` is lower.

**Limit.** Takeovers, drains and topology changes got [their check later](gained-history-expires-silently.md).

**Test.** `SiteMoveQuotaTest`.
