# An abandoned action ran when its node resumed

**Found** by a model that tested 0.3.0. A shed that timed out at a paused node was sent after a later restore. `closed-loop` seed 18000660 had shown the same for an
inhibit that an owner logged after its caller's reply.

**Cause.** No step of an action had a deadline. The server kept a half-closed connection's request, and a submission's retries went on after their result was cancelled.

**Fix.** [One deadline](../action-deadlines.md), from the earliest time at which the request may have arrived to the owner's proposal. The command line and the TypeScript
client no longer repeat an action with an unknown result at another node, except an inhibit on the command line.

**Cost.** See that page.

**Test.** `OperatorActionTest`, `ArrivalEstimatorTest`, `console-actions.test.js`; the planted `action_has_no_deadline`.
