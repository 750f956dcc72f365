# An upgrade changed the effect of acknowledged events (known-88, partly fixed)

**Found by** a model that listed the documented limits as bugs.

**Symptom.** A sensor showed 30. After an upgrade to a version that doubles each amount, it showed 60 without a new event.

**Cause.** The log holds events, not their results, and a starting node replayed it with the only code that it had.

**Fix.** Each node saves its application's code in its data directory. While another version is active, it also applies the log with that code, and
the activation's checkpoint comes from this state. If the former code throws, the new code continues from the last entry before the exception.
A voter that has the former code leads the activation. If only a draining node has it, the leader fetches that node's state.

Two designs were rejected. A checkpoint at a graceful stop misses a crash, and refusing to replay after one would let the crash of the last old node stop
the partition. Logging each result would double the log, and put a second commit before each acknowledgement.

**Still open.** If no running voter has ever run the active version, nothing can compute its results. That is so if the upgrade replaces every machine and the last former one stops without a drain,
and for data from before this fix. `upgradeWithoutTheFormerCodeKeepsTheEffectOfEarlierEvents` is the expected failure.

**Cost.** Up to eight jars per node. While its version is inactive, a node holds a second state and a snapshot of each partition, and applies each event twice.

**Tests.** In `ApplicationUpgradeTest`: `lastNodeWithTheActiveVersionCanBeRemoved`, `upgradeKeepsTheEffectOfEarlierEvents`, `oneVoterWithTheFormerCodeKeepsTheEffectOfEarlierEvents` and
`correctedVersionAppliesOnlyFromTheFailingEventOn`. `ApplicationVersionTest.archivedCodeOutlivesItsJar`. `operations/known_88_upgrade_changes_earlier_events.py`.
