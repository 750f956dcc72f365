# One disk of an abandoned recovery erased the other four

Found by the peers tester, a model, in the fix of recovery-3. One node was recovered and died, and the other four resumed without it. After a power loss all five
started, and the four deleted their logs.

**Cause.** Only a joined replica refused the vote request of a higher recovery id. A restarted one had no record that its group had gone on.

**Fix.** A replica stores the time of its group's latest commit, when it joins and then once a second. If that is after the recovery, it gives that recovery no vote.
The same record decides whether a discarded log is reported as a loss. A joined replica without a leader now votes by the same rule; its refusal had blocked a
recovered node that restarted before its first election (history seed 20452 on 978cbfc2).

The followups tester, a model, repeated it with the recovered node's clock 10 minutes ahead. A recovery id in the voter's future now gets no vote either. If the four stop
before their clocks reach that id and start after it, [log positions decide](followups-2-recovery-with-fast-clock.md).

**Cost.** One metadata record per active group and at most one sync per node, each second.

**Tests.** `ForcedRecoveryTest.abandonedRecoveryDoesNotReplaceRestartedVotersThatContinuedWithoutIt`. The tester's script passes, also with `--removed`.
