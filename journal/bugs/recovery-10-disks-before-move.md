# Disks from before a move deleted their own replicas (recovery-10)

Found by the recovery tester, a model. All disks came back from before a move and its return. The nodes erased their replicas, and the site
never resumed.

**Cause.** Statuses had no epoch, so the former epoch's own leader passed for its successor.

**Fix.** Statuses carry the epoch. Under `EpochPolicy`, a former replica neither leads nor votes. The status names it, and a forced recovery
moves it into the current epoch. It does not resume by itself, because the standby's copy is newer.

**Cost.** The site waits for the operator's choice between a takeover and a forced recovery. The script expected it to resume unaided, and
was replaced.

**Why the wait remains.** A disk from before the move cannot tell whether the current epoch's replicas are destroyed, or have moved to nodes that are cut off and
still serve. Resuming would be a second owner in one history, and would overwrite the standby's newer copy in the other.

**Tests.** `FormerEpochTest.disksFromBeforeAMoveKeepTheirReplicasForAForcedRecovery`. On real processes, `recovery/rollback_before_move.py`
passes.
