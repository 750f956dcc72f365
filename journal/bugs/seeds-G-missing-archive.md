# A missing or unreachable archive counted as empty

**Found by** the tracer of the failing seeds (seeds-G), the recovery tester (recovery-4) and the history tester (history-3), all models. Also known-6.

**Symptom.** After a takeover, a meter that had come from another site was empty and `fresh`, with a healthy status.

**Cause.** The reconciliation read the archives that answered, and skipped whatever it did not find. Reading the code showed three more cases: it ignored the states inside a missed
reconciliation, so a second takeover from one backup emptied the meter; it replayed the first of two archived changes with one version; and a partly evicted change failed to decode.

**Fix.** A partition that has lost entries is reconciled only when every site answers. An edit that is missing, truncated or ambiguous, and a moved actor without a state,
are logged as a loss. States inside a missed reconciliation count as exports.

**Cost.** The wait of [the verification](recovery-5-unverified-partition.md). One entry type, and one more list in a reconciling edit. What the archive has evicted stays lost.

**Tests.** `ReconciliationTest.aMeterKeepsTheStateThatOnlyAnUnreachableSiteHasArchived`, `aSecondTakeoverFromOneBackup...`, `anEvictedStateIsReportedAsALoss` and `anEvictedMoveIsReported...`.
