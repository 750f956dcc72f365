# Set a deposed history aside, and salvage it

**Problem.** No protocol prevents the fork that follows a false attestation. Five paths then destroyed the losing side's acknowledged readings: a later recovery or a
contradicted commit deleted the log, a later epoch deleted it, a tombstone from another history deleted it, a leader truncated it, and a leader's snapshot replaced it. The last two
look like ordinary Raft, because a restarted replica does not know its commit index.

## What to keep

`Deposition` sets a history aside unless the successor provably has its last command. The proofs are: only ordinary elections lie between the logs; both have a later entry of the same term; or
the last command is the suspension for the move that began the new epoch.

The comparison of an ordinary vote is no proof. After a rollback and then a forced recovery, the recovered log has the later term and lacks the lost entries. The recorded commit index is none either,
since it can be 2 s old. The price is a history of only duplicates on a replica that was down during a move or a recovery.

## How to keep it

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Copy the group's entries in the log's job queue | Reads up to 256 MiB per group while every other group's commit waits |
| Copy in the background, behind an intent record | A second format, and a recovery that must finish the copy |
| Rename the files | The log segments are shared, and a crash before the deletion leaves a replica without its files |
| Hard links and a manifest, in the log's job queue | Chosen: three syncs, no copy, and the same reader as for a stopped node's directory |

A linked log segment must not be recycled, and the manifest records where the history ends in the last one.

## Which device

A source keeps the version of the topology change that added it. The archive of removals, which the Kafka source uses, was not chosen: it keeps 32 MiB, and a fork's versions do not compare with it.
Equality alone would refuse the most likely case, a meter that was added just before the site was lost, because the reconciliation adds it under a new version. Such a stamp is therefore a lower bound.
At first the sender fetched the stamps and then used the ingest router, so a meter that was added again between the two got a former reading. The readings now travel with their stamps, and the owner compares them in the task that submits the batch.

## Obsolete copies

A reconciliation deletes the obsolete copy of a moved meter, which may have saved readings after `skip-verification`. Its activation entry says so, and each replica sets its history aside before it applies that entry.
The salvage of such a history skips no segment, because the live partition still lists them but no longer reads that meter's rows.

## Not done

- Each replica's copy is sent in full, apart from the segments that the live partition still lists. Once merges have replaced those, a week of history is sent as duplicates.
- Speed and memory were not measured on a large history.

**Tests.** `SalvageTest`, `Format2DataTest.salvagesTheReadingsThatABackupLacks`, `system-tests/regressions/test_salvage.py`, and `SalvageChecker` in a third of the site-loss simulation's takeovers.
