# migration-2: nodes that a99bac65 had removed blocked every election after the upgrade

**Found by** the migration tester, a model.

**How it showed.** Under a99bac65, two nodes of five died and were removed. The site was healthy. After the upgrade, every group waited for "4 of [a1, a2, a3, a4, a5]".

**Cause.** a99bac65 left removed and drained nodes in the groups' configurations as learners. This release reads them as [former voters](peers-lead-demoted-voters-after-upgrade.md),
and only a leader could take them out.

**Fix.** A granted vote carries the group's replicas in the voter's map. If every voter's map names exactly the voters, at least three, the election needs no former voter.
The catalog has then decided what `remove-node` and `drain-node` now also write to the log. The extended quorum of the voters is unchanged.

**Rejected.** Ignoring a former voter that the candidate's map lacks. That map may predate the node's addition, or come from a recovery that has since replaced the node,
and both would bring back [storage-2](storage-2-second-owner-after-recovery.md). It also misses drained nodes, which stay in the map.

**Cost.** A vote response is longer by a list of names. A voter with an outdated map delays such an election until its peers have sent it the current one.
[migration-1](migration-1-upgrade-with-dead-nodes.md) remains: its dead nodes are still replicas, so an operator may have recovered the group on them.

**Tests.** `ForcedRecoveryTest`: `restartedVotersElectWithoutFormerVotersThatNoMapAssigns` and `outdatedOrRecoveredMapsElectNoSecondLeader`.
`recovery/migration_2_upgrade_after_removed_nodes.py` needs a build of a99bac65.
