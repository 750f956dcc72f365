# An import stops after a change of the settings

**Found by** the simulator: `retention` seed 52050 on 6aab210c (`NO_RESULT`), and 70160 on fd19e1b2 (`UNREADABLE_HISTORY`).

**How it showed.** `cluster set` directly followed a move. The moved meters' late readings then got `retry`, and their listings 503, until the partition changed its owner.

**Cause.** After logging a step, `HistoryImporter` polled the state every 20 ms for the index of the last applied step. That index was in no snapshot, and a change of the settings
replaces the state through one. If both entries were applied between two polls, the importer waited forever, and each origin has only one step at a time.

The bug was taken for a recent regression, because 4,500 seeds of 1b2cef7d had passed. Those seeds had only missed the 20 ms.

**Fix.** The partition reports each applied step to the importer, which lives as long as the leadership. The state's two other fields outside the snapshot are safe:
a look-up restarts when the state is replaced, and the other only names a meter in a warning.

**Test.** `ImportDuringSettingChangeTest`. Both seeds pass on their commits with the fix.
