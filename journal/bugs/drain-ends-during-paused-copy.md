# A drain ended when the new voter paused during its copy

Read in the code by a model that tested 0.3.0, and reproduced in the simulator. One pause of the new voter removed the drained one, which left two copies of the history.

**Cause.** The leader ignored every silent voter when it checked the copies, so that a dead node would block no change.

**Fix.** It ignores a silent voter only if that voter's last answer was not that it lacks segments.

**Cost.** A drain waits for a new voter that dies during its copy, until it returns or is replaced.

**Limit.** A leader that is elected during the pause has no such answer, and removes the voter. A majority of the remaining voters has every segment in any case.

**Test.** `ReplicaCopyTest.aDrainWaitsForANewVoterThatPausesDuringItsCopy`.
