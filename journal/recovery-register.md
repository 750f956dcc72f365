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
| They serve, 1 s after their start so that a reachable fifth speaks first | The first design. `SingleSiteForkTest` showed a second owner, which could send commands. A timeout opened the gate |
| The site waits for all of its nodes | By reasoning: any idle node's absence stops every partition, and a group that restarts in a running site stays unfenced |
| **The group waits for all of its members, the standby's register or `confirm-site`** | Chosen, because the promise of one owner ranks above that of resuming unaided. A cluster of one site that loses power and a node now needs one command |

The rule replaced the 1 s gate. It asks for the standby's own answer, since a peer's copy of the register can predate the recovery. The confirmation is not passed between processes, or it would outlast a later recovery.

Three cases remain, because the voters cannot name the node to ask: a recovery from a replica that they had replaced, a recovery that `skip-verification` lets serve unregistered, and the image of a former sole member.
The last one equals the restart of a cluster of one node, byte for byte. It keeps the 1 s delay: by reasoning, it would otherwise lead before the later members reach it, and two led histories without a recovery both stop.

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
and in 1.9M with two old disks. Without a standby it is safe in 2.4M states, with four histories and one old disk. `model/check` removes each rule in turn. With a standby, four histories did not finish in 30 s.

## Two seeds of `rolled-back-commands`, on 0.2.0

- 600989: a rollback removed the edit that a command had staged, and the refusal of its commit was final. It is now retryable, so the command plans again.
- 505929: a site was rolled back during a one-way cut, and served its obsolete topology for 16 s. At the heal it learned of the lost change and stopped to reconcile, which put a healthy feed behind.
  The fence keeps such a site from serving until the heal. After `confirm-site` that pause remains.

## The fence without a standby, restored

The rule above was reverted for availability and shipped that way in 0.3.0, with the fork as a documented limit. It is back, because waiting is safe in both histories and the brief ranks one owner first.

**Cost.** A cluster of one site that loses power and a node needs `cluster confirm-site`, and so does each later full restart until that node returns or is removed. A group whose voters all restart in a
disconnected site needs all of them too. Sites with a reachable standby resume as before.

`EverydayFaultTest.siteResumesAfterAPowerLossWithOneNodeAbsent` keeps its form with a standby, and runs the command without one. `SingleSiteForkTest` and the simulator's power loss with an absent node assert the wait first.

## Second owners that remain

Each has two histories in which the starting voters, and the standby, receive the same bytes at the same times.

| One history | The other | Why the voters do not wait |
|---|---|---|
| Four of five voters start after a power loss that destroyed the fifth, and reach the standby | The fifth was force-recovered while disconnected, and serves after `skip-verification` | Waiting would need an operator after every power loss with a dead node, also in four healthy sites. The recovery serves only after the operator has overridden the register with `skip-verification` |
| A site of one node restarts | An image of that node starts, after the group has grown without reaching a standby | Waiting would need a command at every restart of a one-node cluster. The other history needs an old image that is started beside its own site |
| One forced recovery | Two independent ones, which both run | The second rests on a false attestation |

These are choices, not proofs that no safe outcome exists: waiting is safe in all three. The first two are expected failures: `FormerEpochTest.votersThatStartAfterASkippedVerificationElectNoSecondOwner` and
`ForcedRecoveryTest.isolatedImageOfAFormerSingleVoterElectsNoSecondLeaderWithoutAStandby`.

Both waits were then built, as one line each, and run in the simulator:

| Wait | Its expected failure | What else happened |
|---|---|---|
| A restarted partition needs every voter, although it has read the register | No second owner | `EverydayFaultTest.siteResumesAfterAPowerLossWithOneNodeAbsent` failed in both cases with a standby: the site no longer resumed by itself |
| A restarted sole voter needs an operator | No second leader | A cluster of one node had no owner 120 s after a plain restart |

Neither was kept. Each stops a site after an ordinary fault, to guard against an operator who has overridden the register or started an old image.

A second look found no cheaper fence. Each of these was rejected by reasoning:

| Option | Why not |
|---|---|
| `skip-verification` leaves a mark at the standby, or on the stopped voters | It is needed only while the command reaches neither |
| `skip-verification` no longer waives the register | A site that has lost its quorum and its standby could then not serve at all, although the operator attests what the register would show |
| The standby waits only if the missing voter outlived the others | In the second history that voter is disconnected first, so the standby sees all five vanish together |
| A sole voter waits if the map ever listed other nodes | The image can predate their addition |
