# Dark meters of a lost move block their rule

**Found** by the holds tester, a model, after a rollback that lost two moves. One lost move suffices in the simulator. The rule's reason is `too_many_held`.

**Cause.** The meters return from the change archive, with their state at the move, and are held until they report.

**Closed as ambiguous.** Either a meter stayed dark, or its supply returned, the lost history acknowledged its readings, and it then stopped reporting under load.
Both leave the same archive and the same confirmations of its feed. Counting the last gasp as a known zero could send `restore` in the second history.

**Test.** `RuleFaultTest.darkMetersOfALostMoveAreHeld` runs both histories. The meters are held in both, and `max_held_percent: 100` lets the rule shed on the others.
