# A withdrawn application version replaced the true state (operations-6)

**Found by** the operations tester, a model.

**Symptom.** A canary ran a defective version that was never active, and was restarted with the old one. When it next led, its
state replaced that of every replica.

**Cause.** The canary saved what its version had computed as its snapshot, and dropped the log. Back on the active version, it
counted as a voter with that version, and activated its own state.

**Fix.** Three parts. A divergent replica saves only the owner's checkpoints. A replica that has such a state anyway, from disk
format 2 or from a canary that led and sent it, says so when voters are polled, and is chosen only if every voter answers and none
has the true state. It also repairs itself from a checkpoint.

Waiting for the owner's regular checkpoints was rejected: an idle partition has none, and would pin the node's shared log. The
follower asks for one.

**Cost.** One more checkpoint for each snapshot of a canary, during which its exceptions show up to 4 s later. A new control
method.

**Tests.** `ApplicationUpgradeTest.withdrawnVersionLeavesNoTrace` fails without the fix. It also passes with only the last two
parts, which checks them. `ApplicationActivatorTest` covers the choice.
