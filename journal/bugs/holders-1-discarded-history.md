# A follower with a discarded history replaced the standby's newer copy (holders-1)

Found by the holders tester, a model. The fix of [standby-1](standby-1-ownerless-partition.md) introduced it, and no release had it.

**Symptom.** Four of five nodes were rolled back, saved readings, were copied and died. The fifth returned. The takeover printed a time after those readings, but had none of them.

**Cause.** Any follower with a higher index renewed a checkpoint, and a rollback lowers the indexes. The merge of the holders' copies had the same fault, if one holder had missed the rollback.

**Fix.** A standby stores each checkpoint's term. A follower renews it only if its log has that entry. If the entry is compacted, the snapshot's term must be at most
64 higher, which failovers explain and a rollback does not. The merge never takes a higher index from an earlier term.

**Cost.** Up to 10 bytes per checkpoint in the standby's file and report. A partition keeps its previous checkpoint until it has an owner, if that checkpoint is from an earlier release,
or if the site has restarted and the follower has taken a snapshot since. The lag shows this.

**Wrong clocks** could still misorder two holders' histories in the merge, until [the register ordered them](../standby-order.md). `StandbyFaultTest.aCopyFromBeforeARollbackOntoSlowClocksDoesNotReplaceALaterOne` tests that.

**Tests.** `StandbyFaultTest.aFollowerWithADiscardedHistoryDoesNotReplaceTheCopy`. On real processes, `recovery/holders_1_discarded_history_replaces_copy.py`.
