# The activation of a move exceeded the step limit

**Found by** CI: the phase "move" of `LoopTaskWorkTest` had a task of 3,292,967 steps at 892eed9b. The limit is 3M.

**Cause.** Stack samples at every 25,000 steps gave the task's parts on the owner:

| Part | Steps |
|---|---|
| The activation: the views 1.1M, the retained exports 0.5M, the recording 0.18M | 1.78M |
| The successor owner's proof groups, which read the feed of each of 95,000 meters | 0.85M |
| A batch of readings that was committed with the activation | 0.48M |

Whether a batch shares the task depends on timing. At 60ba384c none did, and the test passed at 2.82M with the same code for the rest.
The first guesses were the export's byte budget and the new rules for source statuses; neither is a part of 0.1M or more. The recorder's former links add at most 0.3M.

**Fix.** `ViewFeedCache` keeps each view's feed ids through an edit, so the successor reads only the sources of changed views.
`StateMachine.needsOwnTask` keeps other entries out of an activation's task. A charge after the entry (`takeExtraWorkBytes`) would not exclude those before it.

| Longest task of the phase | Owner | Follower |
|---|---|---|
| 892eed9b, with a batch in the task | 3.29M | 2.88M |
| 60ba384c | 2.82M | 2.59M |
| With the cache | 2.09M | 2.59M |
| With both; no batch can add to it | 2.09M | 2.59M |

A follower also publishes its dirty views, for 0.45M. The cache shortens a failover's longest task from 2.08M to 1.72M. A split's activation still takes 3.7M.

**Tests.** `LoopTaskWorkTest`, `ApplyTaskTest`.

**Cost.** An array of feed ids per view on an owner, a second read of each command's type, and up to two more tasks per activation. No format changes.
