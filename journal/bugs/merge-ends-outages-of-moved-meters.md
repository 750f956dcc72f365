# A merge of topology changes ended the outages of moved meters

**Found** by a tester, a model, on real processes. A dark transformer moved to another site. Its former site returned on older disks, was confirmed while disconnected, and made another change.
After the merge, that site logged `outage_end` for meters that were still dark, and the report had a SAIFI of 2 for one outage each.

**Cause.** An edit ends the periods of the actors that it removes, unless it lists them as exported. A replay of lost changes did that for obsolete copies, and `ConflictMerger` did not.

**Fix.** A merge lists every obsolete copy as exported, unless a lost edit of that partition had deleted the actor.

**Test.** `ConflictMergeTest.aMergeEndsNoOutageOfAMovedMeter`.

**Not changed.** If no archive shows the lost move, `topology apply` removes the duplicates in an ordinary edit, which still ends their periods. That was read in the code, and has no test.
A merge also replaces no state: a meter that the lost changes removed and added again in one partition keeps the state that this partition has.
