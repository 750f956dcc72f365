# A site that had lost a split never reconciled

**Found by** the recovery tester, a model. The rollback is known-5.

**Symptom.** Meters got `retry` for good, with a healthy status.

**Cause.** The archived edits name the new partition. After a takeover the site's map lacked it, and after a rollback no node had a replica.

**Fix.** `LostPartitions` creates it again, empty and under its former id, before the reconciliation. A listed partition is replaced only if every node of the site answers without
a replica, and another partition proves the rollback. Otherwise only its disks may be lost, and the standby has its state.
A partition that a split has created and never filled has no state, and needs no such proof.

**Cost.** While such an empty partition exists, one node asks every partition for its progress every 2 s.

**Tests.** `ReconciliationTest.aTakeoverRecreatesAPartition...` and `aRollbackToBefore...`. `recovery/takeover_forgets_split.py` passes.
