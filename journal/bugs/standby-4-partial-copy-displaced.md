# A partial and a full copy displaced each other's newer checkpoints (standby-4)

A lead of the copies tester, a model, from the code. The simulator confirmed it: a holder replaced its checkpoint of a partition with one that was 15 s older.

**Cause.** Copies were ordered as wholes. But if one holder has the last full copy before a partition lost its owner, and the other has renewed
an earlier copy's other partitions since, each has data that the other lacks. The full copy won by its lag, or after a restart the partial one by its indexes.

**Fix.** A partial copy records when it was renewed. Neither copy replaces the other, and a takeover merges them, as in
[standby-3](standby-3-damaged-copies.md). A higher index counts only with a later time, because a rollback of the site lowers its indexes.

**Cost.** One more number at the end of a holder's manifest. Older manifests are read without it.

**Test.** `StandbyMergeTest.aTakeoverCombinesAPartialCopyWithALaterFullOne`. It has no script.
