# A restored partition served before it was reconciled

**Found by** the recovery tester (recovery-5) and the tracer of the failing seeds (seeds-A1 to A3), both models. Also known-1 and known-2.

**Symptom.** After a takeover with a third site down, a meter had 79 of 89 acknowledged readings. In the simulator, obsolete copies also gave proofs and published views.

**Cause.** A restored partition served by default. Each output inferred from phases and gossiped versions whether to stop, and the refusal of events expired after 5 s.

**Fix.** `Verification` is replicated state. A loss sets it, and only a log entry clears it, which `PartitionVerifier` proposes after it has read every site's catalog.
`WriteFence` derives all outputs from it. A reconciliation waits for every site too, and starts again at a new epoch. `cluster status` shows the wait.
`cluster skip-verification` ends it, because a second lost site without a copy cannot be taken over.

**Rejected.** Removing only the timeout: a host that never heard of a move would start a second owner.

**Cost.** A takeover or forced recovery while another site is unreachable does not serve until the operator acts. Otherwise it serves a few round trips later, or at the end
of the reconciliation. One entry type and one snapshot field.

**Tests.** `ReconciliationTest.aRestoredSiteServesNothingUntilEverySiteHasAnswered` and `aSiteServesAfterItsVerificationIsSkipped...`. `recovery/takeover_fence_expires.py`
required the site to accept readings while the third site was down; its replacement accepts the wait if the status shows it, and passes.
