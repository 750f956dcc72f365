# Nodes that returned after a forced recovery elected a second owner

The storage tester, a model, found storage-2: three voters that had demoted the other two were a quorum, although the recovery on those two had counted five.
known-8 (four missing voters that start together) and known-9 (a disk image of the single recovered voter) were found earlier by reading.

**Cause.** Restarted voters cannot know what happened while all of them were down, and needed no former voter's consent.

**Fix.**

- A configuration marks the learners that were voters, and a recovery keeps the former voters as such. If no voter has kept running, an election needs four of five,
  or all three, of the voters and former voters.
- Unless every member answers, such an election waits for 1 s after the start, in which a recovered member replaces the old logs.
- A replica that had a leader after the recovery reports that when it is discarded, and `cluster status` shows the loss.
- `remove-node` takes a former voter out of its groups, and waits for that. The first version of the fix left it there, so three remaining nodes never resumed.
- The command warns whenever three nodes of the site are silent, since any of them may have become a voter.

**Cost.** If two of five nodes are dead and not removed, and the other three lose power, the site waits for a fourth node or for `force-recover`. A recovered
group whose voters all restart before the others return needs another recovery. A site with an absent node, or of one node, resumes 1 s later.

**What cannot be prevented.** Four voters that start while cut off from the fifth see exactly what they see after a power loss in which the fifth died, and must
resume then. A running majority that is only cut off is in the same position. That loss is now reported. A disk image from a time when the site had a single node
still revives that group if it starts in isolation: it equals the disk of a one-node site that lost power at that moment, which must resume.

**Tests.** `ForcedRecoveryTest`: `restartedVotersElectNobodyWithoutADemotedOne`, `imageOfTheRecoveredVoterElectsNoSecondLeader`,
`fourVotersThatStartTogetherAreReplacedAndTheirCommitsReported`. `storage/forced_recovery_after_demotion.py` passes.
