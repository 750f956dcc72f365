# A cursor with `view` passed events during a network partition

**Found** by a model that tested 0.3.0. A follower of a region never got a reachable site's `decision`, and got no `gap`.

**Cause.** Only the unreachable site could name the substation as a part of the region. The node dropped the keys that it had known, and the cursor advanced in the reachable sites with that smaller scope.

**Fix.** A node keeps the former keys for cursors while a site is unreachable. A node that never knew them cannot, so the cursor carries the digest of a scope that may be incomplete, and gets `gap` once the complete scope proves different. Not advancing the cursor was rejected: an isolated site could not follow its own events.

**Cost.** Eight bytes in such a cursor. A reader that starts during a network partition gets one `gap` at its end, even if it has missed nothing.

**Test.** `IncompletePageTest.aCursorKeepsTheViewsOfAnUnreachableSite` and `aCursorThatAdvancedWithAnIncompleteScopeGetsOneGap`.
