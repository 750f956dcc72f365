# Alerts for feeds and rules

In 0.1.0 no alert fired when all ingest stopped: the nodes were up and the owners' proofs were current.

| Question | Options | Choice |
|---|---|---|
| Where a broker source's lag is exported | A metrics port on each source; the feed's age at the owners | The owners. That also covers a source that has died, and gateways |
| Labels per feed | Every feed; none; only expired ones | The 20 oldest expired ones per node. Gateways choose their names, and a partition can have 8,191 |
| Expired commands | A counter; the time of the last expiry in the replicated audit log | The time. A counter restarts with each owner |
| Degraded views | The relays' copies; the owner's rows | The owner's, so that each view counts once |

All are sampled at a scrape, so readings pay nothing.

Checked with Debian's Prometheus, the shipped rule file and 15 s intervals, against three nodes. After 40 s of readings no alert was
pending. Then a rule's webhook answered 404, a named feed wrote once, and all readings stopped. 130 s later `TielineIngestStopped`,
`TielineFeedLost`, `TielineFeedLagging`, `TielineViewsDegraded`, `TielineRuleBlocked` and `TielineCommandExpired` were all firing.
