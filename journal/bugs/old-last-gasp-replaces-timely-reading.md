# An old last gasp made a live meter fresh at 0 W

A model that tested 0.3.0 found it. A meter restarted a counter that was below 100. Queued readings from before the restart then arrived, ending with a last gasp. The view was fresh at 0 W instead of 12,502 W, and listed as an outage.

**Cause.** `Display` protected a restarted counter only from sequences over 100 above it. `SourceUpdater` then confirmed the last gasp as a known zero, because it compared its timestamp with the preceding late reading.

**Fix.** `Display.isExplainedByRestart`: around a recorded restart, a timely, live reading yields to an earlier timestamp only after a probation. A known zero that follows a held reading must reach the highest timestamp of its source. See [the options](../sparse-meters.md).

**Test.** `RestartOrderTest.queuedReadingsFromBeforeARestartReplaceNoTimelyOne` and `aLastGaspFromBeforeAnUnseenResetIsNoKnownZero`; the planted bug `late_reading_follows_restart`.

**Cost.** A numbered meter whose clock steps back to the time of a restart, by under 30 days, is shown after 6 s instead of at once. A slow meter needs two readings.
