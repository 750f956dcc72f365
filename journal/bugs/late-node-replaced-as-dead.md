# A node that only answered late was replaced

**Found** by a model, in the logs of a cold start on 120 virtual servers. The leader of a catalog declared itself dead, and assigned its own replicas to a spare.

**Cause.** Only an answer within 600 ms counted. Under overload none came for 5 s, and the copies then added to that overload.

**Fix.** The leader asks a node that has missed a round directly, and any answer within 3 s keeps it alive. It still counts as not ready.

**Test.** `SlowMachineTest.nodeThatAnswersTooLateForEveryRoundIsNotReplaced`.
