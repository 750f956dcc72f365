# `cluster init` failed at one timeout

**Found by** CI, in the set-up of a reproduction on a busy machine: `request to ... timed out`, with exit status 1.

**Cause.** The first map was sent once, although every other step is retried. A node that has just started can take over 2 s to answer.

**Fix.** The checks of all nodes and the choice of the map are repeated together, so a map that did arrive is found, and a concurrent run is still refused at once.

**Test.** `ClusterInitializerTest.continuesAfterTheFirstMapHasTimedOut`.
