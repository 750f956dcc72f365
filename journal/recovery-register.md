# Fencing restarts and ordering histories

**Problem.** In 0.2.0 a node that started in isolation served after 2 s, and the median clock gave terms and recovery ids. Four expected failures showed the result:
former nodes acknowledged readings after a takeover, disks with fast clocks replaced a later history, and the voters that a forced recovery left out, or the image of a single voter, elected a second owner.

## The fence

| Who confirms a restarted site | Result |
|---|---|
| A timeout | The second owners above |
| Any other site | Unsafe: one that was cut off from the standby confirms a site that was taken over |
| Any node of the standby | Rejected by reasoning: it can lack what its catalog has committed. The catalog's leader answers, after a proof |
| The standby, confirmed or not | Unsafe: the former nodes of a site and of its standby confirm each other |
| **A confirmed standby, all sites, a confirmed peer or an operator** | Chosen. A power loss during a cut now needs one command |

The fence forbids campaigning, not only serving, so an unconfirmed log starts no history. It made three mechanisms unnecessary: the rule that an empty disk does not vote before it has reached
the standby, the comparison of stop times that relaxed that rule, and the attestations that a takeover repeated to the standby's nodes.

## The register

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A candidate gets its term from the register | The election can fail after the compare-and-set, and then no log continues the entry. Every election without a joined majority would also need a catalog |
| Entries in the site's map, spread by gossip | A rolled-back catalog reuses map versions with other contents, and every restart would change the map |
| Any log that lacks the entry waits for an operator | A rollback of all disks across a restart would no longer resume, although no better disk exists |
| **A leader registers a committed configuration. A log that lacks it needs every registered voter** | Chosen. Elections read a copy in memory, and never wait for the standby |

A site's own catalog keeps no register for it. Catalogs and clusters of one site must decide without one anyway, so `HistoryArbiter` detects conflicts from the two logs alone, and the register is its first rule.
A history's first term is a random step of up to 2^22 above the registered term. It only has to be unique, which fails about once in 2^22 per pair of terms, and only after a rollback.

**Cost.** Clocks resolved two cases that now wait for a choice unless the register orders them: a whole group restarts with one disk of a lost history, or with the disk of an abandoned recovery.
With wrong clocks both were resolved wrongly. In the other direction, a returning disk no longer stops a running group of three.

**The standby assignment is still derived from the map.** A stored one would be changed by the site's own catalog. If the site died right after that commit, the former standby would take it over
while its disks name the new one, so it needs a two-phase handover, and a site that is down cannot do either phase. Instead every catalog copies the register, a move reads the standby's map, and a takeover
waits while a site is moving back. A changing list of sites will need the stored assignment.

## A site without a standby

Four voters start after a power loss that destroyed the fifth, or they start disconnected from a fifth that was force-recovered. They see the same messages in both cases.

| Option | Result |
|---|---|
| **They serve, 1 s after their start unless the fifth has answered** | Chosen. In the second history they are a second owner, which can send commands. `SingleSiteForkTest` runs both: the fork is reported, and its salvage is exact |
| The site waits for all of its nodes | By reasoning: any idle node's absence stops every partition, and a group that restarts in a running site stays unfenced |
| The group waits for all of its members, the standby's register or `confirm-site` | Built in the commit "Fence the restart of a group in a site without a standby", which the next one reverts |

The third option needed no 1 s gate, except for a log with one member. The four elected nobody for 60 s in both histories. Its Spin model was safe in 2.4M states, and had a violation without the rule.
But a cluster of one site then needed a command after every power loss from which one node did not return, and `EverydayFaultTest.siteResumesAfterAPowerLossWithOneNodeAbsent` failed. That fault is far likelier than the fork, which needs a
forced recovery, a network partition, and a start against the order that `force-recover` prints. So that order is part of the operator's attestation.
The option also left two forks open, where the voters cannot name the node to ask: a recovery from a replica that they had replaced, and the image of a former sole member.

**The 1 s gate therefore stays.** No promise rests on it: it only lets a reachable recovered node speak first, which the register does where there is one.

## The identifiers

| 0.2.0 | Now |
|---|---|
| Terms from the median clock, `recoveryId`, `RecoveryLineage`, `LogGaps` | Deleted. `Lineage` has the forks, a register number and a recovery number. The last one orders recoveries where no register does |
| Incarnation, quorum round | Kept: the join barrier |
| Epoch, `minNodeEpoch`, `seedId` | Kept. They say where a site runs, which nodes must stop and which checkpoints to start from; the register has none of that |
| `historyId`, `EditVersions`, cluster id | Kept. They identify readers' versions, topology edits and the cluster, and order no history |

Versions keep their clock bound, and so does the index of a forced recovery; neither decides between histories.

## Wrong guesses

- The leader omitted its lineage once a member had an entry of its term. A member that restarted with another history then saw an ordinary leader, and the leader ignored its conflicting answers, for ever.
  Only an idle catalog showed it, in `SalvageTest`. The leader now sends its lineage to each member with a conflict.
- With a register, the restart quorum of former voters seemed unnecessary. But the image of a just-recovered single voter would then elect itself if the group's growth was not yet registered. It is dropped only from three voters on.
- At first every replica without a leader gave way to a running one. Without a standby, an earlier recovery then set a later one aside, which 0.2.0 did not. A model that reviewed the changed tests found it.
- A registered voter whose old disk had a tombstone answered each pre-vote with that tombstone, so a site whose disks all went back across a change of voters never resumed. Seed 142 of `rolled-back-commands` showed it.
- The first model let two learners of a recovery elect a leader, and reported two owners. That was the model's error.

## The model

`model/recovery.pml` has atomic elections on three nodes, with forced recovery, takeover, old disks, and the loss and return of the standby. With three histories it is safe in 265,422 states with the changes of sites,
and in 1.9M with two old disks. `model/check` removes each rule in turn. Four histories did not finish in 30 s.

## Two seeds of `rolled-back-commands`, on 0.2.0

- 600989: a rollback removed the edit that a command had staged, and the refusal of its commit was final. It is now retryable, so the command plans again.
- 505929: a site was rolled back during a one-way cut, and served its obsolete topology for 16 s. At the heal it learned of the lost change and stopped to reconcile, which put a healthy feed behind.
  The fence keeps such a site from serving until the heal. After `confirm-site` that pause remains.
