# Commands exited with 0 without their effect

**Found by** a model's record of clients' requests in 0.3.0. Two other models traced it, one on real processes.

**Symptom.** The coordinator's site was destroyed just after a move's commit, and taken over from an earlier copy. `topology apply` said that the change was in force, and the transformer had not moved.

**Cause.** The wait took any higher topology version for success. The change that discards a lost one has a higher version too.

**Fix.** The wait succeeds only for its own change's id. Otherwise `topology apply` reads the topology, and exits with 1 unless it equals the file. It does not apply the file again by itself,
because the later change may be another operator's. A split plans its batch again, which moves only the views that are still in their former partition.

The wait also never found the new owner after a takeover, since it asked only the destroyed nodes for a newer map. It now asks the standby too.

**The same mistake elsewhere.**

| Command | Now |
|---|---|
| `cluster accept-replay` | Exits with 1 unless a majority of each partition's replicas has accepted |
| `cluster restore`, `take-over-site` | Exit with 1 if the sites do not serve within 10 s. A takeover beside an unreachable site cannot serve yet, names that site and exits with 0. These two changes have no test |
| `cluster confirm-site` | Says if the site does not serve. It still exits with 0, because a site without a quorum is confirmed before its forced recovery |
| `cluster set`, `skip-verification`, `acknowledge-loss` | Unchanged. Their documented effect is the commit, which they wait for |

**Tests.** `LostCommitTest` and `IncompatibleVersionTest.acceptReplayFailsIfAPartitionHasNotAnswered`.
