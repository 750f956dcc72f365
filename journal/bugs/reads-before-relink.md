# Reads after a heal used the former links without a flag

**Found by** a tester, a model, with real processes on fd19e1b2.

**How it showed.** During a network partition, site b moved a transformer between two substations that site a owns, and its meters lost supply.
After the heal, a follower of the new substation in site a got neither their events nor `gap`. For 0.5 to 2 s, `outages` and reports below both substations were wrong, with `topology_changing: false`.

**Cause.** Between the heal and the relink, every site answers and no partition is in a change, so the walk over the former links counted as complete.

**Fix.** `QueryService.queryView` flags a walk that visits a site which another site's change has skipped, or that meets an edit which the node's map lacks.
Followers and reports take their scope from that walk, so they wait for the relink or report a gap.

**Cost.** The flag covers every view of the skipped site, and only the site that made the change ends it. If that one is down at the heal, the flag stays and reports take 3 s, as a tester of the fix showed.
The flag is right, because the node cannot know which views that change concerned.

**Limit.** A node that has not yet heard of the other side's change cannot flag a view that had no input there. That is also so during the network partition.

**Cost.** Only the site that made the change relinks. If it is down at the heal, every read below a view of the skipped site stays flagged until it returns,
and a report or a follower's first page took 3.3 s instead of 0.1 to 0.3 s (a tester, with three sites). The flag stays, because the unreachable site may have moved a transformer below that view.

**Test.** `ReadDuringChangeTest.readsAfterAHealAreFlaggedUntilTheViewsAreRelinked`.
