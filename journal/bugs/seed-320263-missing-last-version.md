# A restarted holder got no last version of a substation

Found by `verify simulation`, in `history` seed 320263. A node that restarted during a cut had no version of `substation/S2-1`, although its neighbour held one.

**Cause.** The second holder was still subscribed to the restarted one, so the two formed a cycle. The first node by name broke it, even if that
node was the one without rows.

**Fix.** The node with more pinned views breaks a cycle. Names decide only a tie.

**Cost.** A node in a cycle counts its pinned views at each tick. Not measured.

**Test.** `LinkFaultTest.restartedHolderGetsPinnedViewsFromItsOwnSubscriber`. The seed passes. It was not run on real processes.
