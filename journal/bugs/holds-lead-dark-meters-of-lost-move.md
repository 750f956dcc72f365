# Dark meters of a lost move block their rule

**Found** by the holds tester, a model, after a rollback that lost two moves. One lost move suffices in the simulator. The rule's reason is `too_many_held`.

**Cause.** The meters return from the change archive, with their state at the move, and are held until they report.

**Not fixed.** Either a meter stayed dark, or its supply returned, the lost history acknowledged its readings, and it then stopped reporting under load.
Both leave the same archive and the same confirmations of its feed. Counting the last gasp as a known zero could send `restore` in the second history.

**Test.** `RuleFaultTest.darkMetersOfALostMoveDoNotBlockTheirRule`, an expected failure.
