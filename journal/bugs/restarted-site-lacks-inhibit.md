# A rolled-back site shed despite an acknowledged inhibit

**Found** by a model that tested 0.3.0. A site returned with old disks while the other site was electing, and shed four transformers.

**Cause.** A new owner asked two partitions per site once, for 1 s, and took each failure for an empty policy.

**Fix.** The book records the version history in which its inhibits were last confirmed. Any start of a lineage closes the gate, until `InhibitRecovery` has an answer from every site, or an operator runs
`rules confirm`. That is replicated, so no failover, move or split ends the wait. One site's answer would not do: after `sites_unreachable`, any site may have the only other copy.

If all disks of the cluster return as old copies, no copy of the inhibit exists. That history and a plain restart have the same bytes. Waiting for an operator would be safe in the first, and would
leave every overload unprotected after each power loss in the second, so rules act. `verify cluster` exempts only that case.

**Cost.** A site that restarts while another is unreachable sheds nothing until the heal or `rules confirm`.

**Test.** `RestartedSiteRuleTest`; the planted `silent_site_has_no_inhibits`.
